package direct

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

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
	query := "?renew=true&pop=" + c.Topology.Pops[poll.Pathway].Name + "&" + c.formatTokenQuery(&poll.State)
	_, body, err := c.callEdge(target, c.gates, target.baseURL+gate.GrantPath+query, nil, http.StatusOK)
	if err != nil {
		return err
	}
	grant, err := c.verifyGrant(string(body), poll.Pathway)
	if err != nil {
		return err
	}
	poll.State, err = verifyState(c.gateStates, grant.State, poll.State.Session)
	return err
}

// openGateStreams follows the grants of this generator's sessions, for each self-run gate and edge that they may use.
func (c *Client) openGateStreams(audience *plant.Audience) {
	urls := map[string]topology.PopID{}
	for _, region := range audience.ListRegions() {
		for _, pop := range c.Topology.Regions[region].Pops {
			if c.Topology.Pops[pop].Gate != config.GateSelfRun {
				continue
			}
			for _, name := range c.Topology.Regions[region].Edges {
				urls[fmt.Sprintf("%s%s?pop=%s&session_prefix=%04x", c.findEdge(name).baseURL, gate.PushPath, c.Topology.Pops[pop].Name, c.SessionPrefix)] = pop
			}
		}
	}
	for streamURL, pop := range urls {
		go func() {
			for c.ctx.Err() == nil {
				err := c.readGateStream(streamURL, pop)
				c.runLocked(func() { c.recordInvalidReply(err) })
				time.Sleep(rand.N(time.Second))
			}
		}()
	}
}

func (c *Client) readGateStream(streamURL string, pop topology.PopID) error {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	watchdog := time.AfterFunc(requestTimeout, cancel)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, streamURL, nil)
	if err != nil {
		return err
	}
	response, err := c.gates.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return newReplyError("%s has the status %d", gate.PushPath, response.StatusCode)
	}
	lines := bufio.NewReader(response.Body)
	// The first line is the edge's time, and an empty one is a heartbeat.
	_, err = lines.ReadString('\n')
	for err == nil {
		watchdog.Reset(requestTimeout)
		var line string
		line, err = lines.ReadString('\n')
		if err == nil && line != "\n" {
			err = c.takeGatePush(line[:len(line)-1], pop)
		}
	}
	return err
}

func (c *Client) takeGatePush(text string, pop topology.PopID) error {
	grant, err := c.verifyGrant(text, pop)
	if err != nil {
		return err
	}
	session, err := strconv.ParseUint(grant.Session, 16, 64)
	if err != nil || uint16(session>>48) != c.SessionPrefix {
		return newReplyError("a pushed grant is for session %q, expected the prefix %04x", grant.Session, c.SessionPrefix)
	}
	getEnd := func(step int) clock.Millis { return clock.Millis(grant.SignedAtMs + grant.Steps[step].UntilMs) }
	c.OnGatePush(edge.GatePush{
		Session: session, IssuedAt: clock.Millis(grant.IssuedAtMs), Pop: pop,
		Grant: player.Grant{Kbps: uint32(grant.Steps[0].CeilingKbps), CeilingUntil: getEnd(0), ReducedUntil: getEnd(1), IdleUntil: getEnd(2)},
	})
	return nil
}
