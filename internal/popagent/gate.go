package popagent

import (
	"maps"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/topology"
)

// gateMemory is how long a repeated check of a session, as from another server of the PoP, is not a new arrival. It is
// below the 15 s after which a CDN forgets an idle session, so a session that returns is counted.
const gateMemory = 10 * clock.Second

// gate counts the arrivals that a PoP really sees, which include players that changed path without a token.
type gate struct {
	arrivals      windowCounts
	lastRequestAt map[uint64]clock.Millis
}

// AdmitAtGate reports whether pop may serve a request of session. directed means that an edge spent a token to send
// the session there; any other new session takes a token that no edge holds.
func (a *Agent) AdmitAtGate(now clock.Millis, pop topology.PopID, session uint64, directed bool) bool {
	p := a.findActivePop(pop)
	if p == nil || a.stoppedAt != 0 {
		return false
	}
	if _, present := p.gate.lastRequestAt[session]; !present && !p.admitArrival(now, directed) {
		return false
	}
	p.gate.lastRequestAt[session] = now
	return true
}

func (p *popState) admitArrival(now clock.Millis, directed bool) bool {
	advertised, latest := &p.tokens.adverts, now+landingDelay
	if latest > advertised.getHorizon() || p.gate.arrivals.countFree(advertised, now, latest) == 0 {
		return false
	}
	if !directed {
		if p.tokens.used.countFree(advertised, now, latest) <= p.tokens.countOutstanding() {
			return false
		}
		p.tokens.used.add(now, latest, 1)
	}
	p.gate.arrivals.add(now, latest, 1)
	return true
}

func (g *gate) deleteIdleSessions(now clock.Millis) {
	maps.DeleteFunc(g.lastRequestAt, func(_ uint64, at clock.Millis) bool { return now-at > gateMemory })
}
