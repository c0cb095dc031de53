package popagent

import (
	"maps"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
)

// gateMemory is how long the agent remembers an admitted session, whose repeated admission takes no second token.
const gateMemory = 10 * clock.Second

// gate counts the arrivals that a PoP really sees, which include players that changed path without a token.
type gate struct {
	arrivals windowCounts
	// allowance counts the admissions in arrivals.
	allowance allowance
	sessions  map[uint64]admittedSession
	// refused sums the checks since the last cleanup that found no token.
	refused amount
}

// admittedSession counts at kbps in the windows that start up to countedUntil.
type admittedSession struct {
	checkedAt, countedUntil clock.Millis
	kbps                    int64
}

func (s admittedSession) isExpired(now clock.Millis) bool { return now-s.checkedAt > gateMemory }

// AdmitArrival reports whether session may arrive at pop within player.ReplyTimeout, with a nominal ceiling of
// ceilingKbps. directed means that an edge spent a token to send it there; any other new session takes a token that no
// edge holds. A repeated call counts the session only in the windows in which it does not count yet.
func (a *Agent) AdmitArrival(now clock.Millis, pop topology.PopID, session uint64, ceilingKbps uint32, directed bool) bool {
	p := a.findActivePop(now, pop)
	if p == nil || !a.mayGrant(now) {
		return false
	}
	arrival := amount{1, int64(ceilingKbps)}
	earliest := now
	if previous := p.gate.sessions[session]; !previous.isExpired(now) && arrival.kbps <= previous.kbps {
		earliest = max(now, previous.countedUntil+bucketDuration+admissionWindow)
		arrival.kbps = previous.kbps
		directed = true
	}
	if !p.takeHeadroom(now, earliest, arrival, directed) {
		return false
	}
	p.gate.sessions[session] = admittedSession{checkedAt: now, countedUntil: now + landingDelay, kbps: arrival.kbps}
	return true
}

// HasBitrateLimit reports whether an advert of pop limits arrivals by their bitrate.
func (a *Agent) HasBitrateLimit(now clock.Millis, pop topology.PopID) bool {
	p := a.findActivePop(now, pop)
	return p != nil && slices.ContainsFunc(p.tokens.adverts.spans, func(span advertSpan) bool { return span.limit.hasKbpsLimit() })
}

// takeHeadroom counts arrival in the windows that end after earliest and start before it must have landed.
func (p *popState) takeHeadroom(now, earliest clock.Millis, arrival amount, directed bool) bool {
	advertised := &p.tokens.adverts
	held := p.getShare(now)
	latest := now + landingDelay
	if !p.gate.arrivals.countFree(advertised, held, earliest, latest).covers(arrival) {
		return false
	}
	isAvailable := p.gate.allowance.getRemainder().covers(arrival)
	if !directed {
		free := p.tokens.used.countFree(advertised, held, now, latest).min(p.tokens.allowance.getRemainder())
		isAvailable = isAvailable && free.subtract(p.tokens.accounts.getSums(now).outstanding).covers(arrival)
	}
	if !isAvailable {
		p.gate.refused, p.gate.allowance.isShort = p.gate.refused.add(arrival), true
		return false
	}
	if !directed {
		p.tokens.used.add(now, latest, arrival)
		p.tokens.allowance.spent = p.tokens.allowance.spent.add(arrival)
	}
	p.gate.allowance.spent = p.gate.allowance.spent.add(arrival)
	p.gate.arrivals.add(earliest, latest, arrival)
	return true
}

// takeDemand returns the refused checks since the previous call.
func (g *gate) takeDemand() amount {
	demand := g.refused
	g.refused = amount{}
	return demand
}

func (g *gate) deleteIdleSessions(now clock.Millis) {
	maps.DeleteFunc(g.sessions, func(_ uint64, s admittedSession) bool { return s.isExpired(now) })
}
