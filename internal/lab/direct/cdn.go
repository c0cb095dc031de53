package direct

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/pushstream"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

// selfRunGate is the server of one PoP that has this generator's sessions. It subscribes with the code of steer gate.
type selfRunGate struct {
	pushstream.Subscriber[*edgeTarget]
	edges []*edgeTarget

	mutex sync.Mutex
	// announced collects the grants of requestingSession while that makes a request.
	requestingSession uint64
	announced         []edge.GatePush
}

// collectGrants starts to collect the grants of session, or of none for 0, and returns those of the previous one.
func (g *selfRunGate) collectGrants(session uint64) (announced []edge.GatePush) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	announced, g.announced, g.requestingSession = g.announced, nil, session
	return announced
}

func (g *selfRunGate) collectPush(push edge.GatePush) (isCollected bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if push.Session == g.requestingSession {
		g.announced = append(g.announced, push)
	}
	return push.Session == g.requestingSession
}

// gateKeys is indexed by topology.PopID.
type gateKeys []gate.Key

func readGateKeys(directory string, t *topology.Topology) (keys gateKeys, err error) {
	for _, pop := range t.Deployment.Pops {
		token, err := pki.ReadToken(directory, pki.NewProviderCredential(pop.Provider))
		if err != nil {
			return nil, err
		}
		keys = append(keys, gate.NewKey(token))
	}
	return keys, nil
}

func (c *Client) verifyGrant(text string, pop topology.PopID) (gate.Grant, error) {
	grant, err := gate.VerifyGrant(text, c.Topology.Pops[pop].Name, c.gateKeys[pop])
	if err != nil {
		return grant, newReplyError("%v", err)
	}
	return grant, nil
}

// sendRenewal asks for the grant of a passive player, as its gate does.
func (c *Client) sendRenewal(target *edgeTarget, address plant.ReturnAddress, poll *polling.Poll) {
	if err := c.renewGrant(target, poll); err != nil {
		c.runLocked(func() { c.failMessage(address, err) })
		return
	}
	c.Enqueue(func() { address.SendPollReply(poll) })
}

func (c *Client) renewGrant(target *edgeTarget, poll *polling.Poll) error {
	query := url.Values{"renew": {"playing"}, "state": {string(c.gateStates.AppendSigned(nil, &poll.State))}}
	if until := poll.State.Ceiling.IdleUntil; until != 0 && until <= clock.FromTime(time.Now()) {
		query.Set("renew", "resuming")
	}
	grant, err := c.requestGrant(target, poll.Pathway, &poll.State, query)
	if err != nil {
		return err
	}
	poll.State, err = verifyState(c.gateStates, grant.State, poll.State.Session)
	return err
}

// requestGrant asks target first. After a 421, a self-run gate asks the edge that a lookup finds, or without that condition any other.
func (c *Client) requestGrant(target *edgeTarget, pop topology.PopID, state *playback.State, query url.Values) (gate.Grant, error) {
	query.Set("pop", c.Topology.Pops[pop].Name)
	query.Set("token", string(c.tokens.AppendSigned(nil, state)))
	askEdge := func(asked *edgeTarget, encoded string) (string, error) {
		status, body, err := c.callEdge(asked, c.gates, asked.baseURL+gate.GrantPath+"?"+encoded, nil, http.StatusOK, http.StatusMisdirectedRequest)
		if err == nil && status != http.StatusOK {
			err = gate.ErrMisdirected
		}
		return string(body), err
	}
	text, err := gate.FindGrant(query, func(encoded string) (string, error) {
		text, err := askEdge(target, encoded)
		self := c.selfRunGates[pop]
		if self == nil || !errors.Is(err, gate.ErrMisdirected) {
			return text, err
		}
		if !strings.Contains(encoded, gate.IfKnown) {
			return askEdge(c.selectGateEdge(self), encoded)
		}
		if found, isFound := self.FindEdge(c.ctx, state.Session, target); isFound {
			return askEdge(found, encoded)
		}
		return "", err
	})
	if err != nil {
		return gate.Grant{}, err
	}
	return c.verifyGrant(text, pop)
}

// selectGateEdge returns a random edge of self. Like steer gate, it takes a failing one only if all are.
func (c *Client) selectGateEdge(self *selfRunGate) (target *edgeTarget) {
	for _, index := range rand.Perm(len(self.edges)) {
		if target = self.edges[index]; c.IsEdgeDown == nil || !c.IsEdgeDown(target.name) {
			break
		}
	}
	return target
}

// RecordGateRequest is plant.World.OnGateRequest.
func (c *Client) RecordGateRequest(pop topology.PopID, state *playback.State) (announced []edge.GatePush) {
	self := c.selfRunGates[pop]
	if self == nil {
		return nil
	}
	self.collectGrants(state.Session)
	isUnannounced := self.RecordRequest(state.Session)
	if announced = self.collectGrants(0); !isUnannounced {
		return announced
	}
	// The plant has its own model of such an arrival's grant, so the request only loads the edges.
	go func(state playback.State) {
		_, err := c.requestGrant(c.selectGateEdge(self), pop, &state, url.Values{})
		c.runLocked(func() { c.recordInvalidReply(err) })
	}(*state)
	return announced
}

// openGateStreams starts a gate for each self-run PoP that the audience may use. The viewers of time 0 have played there before.
func (c *Client) openGateStreams(audience *plant.Audience, playingAt time.Time) {
	c.selfRunGates = make([]*selfRunGate, len(c.Topology.Pops))
	for _, region := range audience.ListRegions() {
		for _, pop := range c.Topology.Regions[region].Pops {
			if c.Topology.Pops[pop].Gate != config.GateSelfRun {
				continue
			}
			if c.selfRunGates[pop] == nil {
				c.selfRunGates[pop] = c.newSelfRunGate(pop)
			}
			for _, name := range c.Topology.Regions[region].Edges {
				if self, target := c.selfRunGates[pop], c.findEdge(name); !slices.Contains(self.edges, target) {
					self.edges = append(self.edges, target)
				}
			}
		}
	}
	for pop, self := range c.selfRunGates {
		if self == nil {
			continue
		}
		for _, session := range audience.ListSessions(topology.PopID(pop)) {
			self.RestoreSession(session, playingAt)
		}
		for _, target := range self.edges {
			go self.Follow(c.ctx, target, c.gates, target.baseURL, c.recordStreamResult)
		}
	}
}

func (c *Client) recordStreamResult(err error) {
	if errors.Is(err, pushstream.ErrInvalidReply) {
		c.runLocked(func() { c.recordInvalidReply(newReplyError("%v", err)) })
	}
}

func (c *Client) newSelfRunGate(pop topology.PopID) *selfRunGate {
	self := &selfRunGate{}
	self.Pop = c.Topology.Pops[pop].Name
	self.GetKey = func() gate.Key { return c.gateKeys[pop] }
	self.OnPush = func(_ *edgeTarget, grant gate.Grant, _ string, _ time.Time) {
		session, _ := strconv.ParseUint(grant.Session, 16, 64)
		getEnd := func(step int) clock.Millis { return clock.Millis(grant.SignedAtMs + grant.Steps[step].UntilMs) }
		push := edge.GatePush{
			Session: session, IssuedAt: clock.Millis(grant.IssuedAtMs), Pop: pop,
			Grant: player.Grant{Kbps: uint32(grant.Steps[0].CeilingKbps), CeilingUntil: getEnd(0), ReducedUntil: getEnd(1), IdleUntil: getEnd(2)},
		}
		if !self.collectPush(push) {
			c.OnGatePush(push)
		}
	}
	return self
}
