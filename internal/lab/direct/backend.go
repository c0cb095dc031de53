package direct

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
)

// maxSharedRequests is the number of requests that a generator's backend, gates and log shipper have open at one edge.
const maxSharedRequests = 64

// earlyConnectionCount is the number of connections that each of those has at an edge before time 0.
const earlyConnectionCount = 2

var errNoConnection = errors.New("all shared connections to the edge are busy")

var kindNames = [player.KindCount]string{player.Module: "module", player.Standard: "standard", player.Passive: "passive"}

func (c *Client) formatTokenQuery(state *playback.State) string {
	return string(c.tokens.AppendSigned([]byte("token="), state))
}

// openSharedConnections gives the backend, the gates and the log shipper the connections that they have during an event. After a
// failure, their first request connects again.
func (c *Client) openSharedConnections(target *edgeTarget) {
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	senders := slices.Repeat([]*http.Client{c.backend, c.gates, c.logShipper}, earlyConnectionCount)
	var connecting, requests sync.WaitGroup
	connecting.Add(len(senders))
	for _, sender := range senders {
		requests.Go(func() {
			// No request is sent before each has a connection, so no two share one.
			awaitOthers := sync.OnceFunc(func() {
				connecting.Done()
				connecting.Wait()
			})
			defer awaitOthers()
			trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { awaitOthers() }}
			request, _ := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), http.MethodHead, target.baseURL, nil)
			if response, err := sender.Do(request); err == nil {
				_ = response.Body.Close()
			}
		})
	}
	requests.Wait()
}

// callEdge makes a POST request if body is not nil, and otherwise a GET request.
func (c *Client) callEdge(target *edgeTarget, sender *http.Client, url string, body []byte, expectedStatuses ...int) (status int, reply []byte, err error) {
	startedAt := time.Now()
	// The wait has its own timeout. A request that expired just after it was sent would cost its connection, and under a
	// backlog every request would then need a handshake.
	select {
	case target.requestSlots <- struct{}{}:
		defer func() { <-target.requestSlots }()
	case <-time.After(player.ReplyTimeout.Duration() / 2):
		return 0, nil, errNoConnection
	}
	ctx, cancel := context.WithTimeout(c.ctx, 2*player.ReplyTimeout.Duration())
	defer cancel()
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	response, err := sender.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	latency := time.Since(startedAt)
	c.runLocked(func() { c.progress.SharedRequests.Record(latency) })
	if err == nil && !slices.Contains(expectedStatuses, response.StatusCode) {
		err = newReplyError("%s has the status %d and the body %.200q", request.URL.Path, response.StatusCode, reply)
	}
	return response.StatusCode, reply, err
}

// createSession calls the session API, and stores an admission in join.
func (c *Client) createSession(target *edgeTarget, join *polling.Poll) error {
	state := &join.State
	deployment := c.Topology.Deployment
	request, _ := json.Marshal(httpapi.SessionRequest{
		Region: c.Topology.Regions[state.Cohort.Region()].Name, ISP: deployment.ISPs[state.Cohort.ISP()],
		Device: deployment.DeviceClasses[state.Cohort.Device()].Name, Player: kindNames[state.Kind],
	})
	url := fmt.Sprintf("%s%s?session=%016x", target.baseURL, httpapi.SessionsPath, state.Session)
	status, body, err := c.callEdge(target, c.backend, url, request, http.StatusCreated, http.StatusTooManyRequests)
	if err != nil || status == http.StatusTooManyRequests {
		return err
	}
	var response httpapi.SessionResponse
	if json.Unmarshal(body, &response) != nil || response.Cohort != c.Topology.FormatCohort(state.Cohort) || len(response.Pathways) == 0 {
		return newReplyError("the session API answered %s with %.500q", request, body)
	}
	*state, err = verifyState(c.tokens, response.Token, state.Session)
	if err != nil {
		return err
	}
	join.Reply = polling.Reply{RepliedAt: state.IssuedAt, IsAdmitted: true}
	join.Pathways, err = c.convertPathways(state, response.Pathways)
	return err
}

// newJoinAction returns the action that sends join. A viewer of time 0 is already playing, and the session API would count it
// as an arrival and move it. It therefore makes a steering request instead.
func (c *Client) newJoinAction(target *edgeTarget, address plant.ReturnAddress, join *polling.Poll) func() {
	state := &join.State
	if state.Path == topology.NoPop {
		return func() { go c.sendJoin(target, address, join, c.createSession) }
	}
	if c.Topology.Pops[state.Path].Gate == "" {
		ladder := c.Topology.Channels[state.Channel].Ladder
		state.MaxKbps = uint16(ladder[ladder.FindRung(c.StartingCeilingKbps)])
	}
	join.Pathway = state.Path
	if state.Kind == player.Passive {
		return func() { go c.sendJoin(target, address, join, c.pollForPassivePlayer) }
	}
	v := c.findViewer(state.Session, address)
	return func() { v.sendPoll(target, address, join, plant.ReturnAddress.SendJoinReply) }
}

// pollForPassivePlayer uses a shared connection, because the player has none.
func (c *Client) pollForPassivePlayer(target *edgeTarget, poll *polling.Poll) error {
	_, body, err := c.callEdge(target, c.backend, target.baseURL+httpapi.SteerPath+"?"+string(c.appendPollQuery(nil, poll)), nil, http.StatusOK)
	if err != nil {
		return err
	}
	reply := &client.Reply{}
	if err := reply.Parse(body); err != nil {
		return err
	}
	return c.convertReply(target, poll.State.Session, reply, 0, poll)
}

func (c *Client) sendJoin(target *edgeTarget, address plant.ReturnAddress, join *polling.Poll, exchange func(*edgeTarget, *polling.Poll) error) {
	if err := exchange(target, join); err != nil {
		c.runLocked(func() { c.failMessage(address, err) })
		return
	}
	c.Enqueue(func() { address.SendJoinReply(join) })
}

// joinAsModule answers the report of a joiner from the session API.
func (c *Client) joinAsModule(v *viewer, target *edgeTarget, address plant.ReturnAddress, report *player.Report) {
	join := &polling.Poll{State: playback.NewState(v.session, report.Cohort, 0)}
	join.State.Kind = player.Module
	if err := c.createSession(target, join); err != nil {
		c.runLocked(func() { c.failMessage(address, err) })
		return
	}
	join.UsePeer = !join.IsAdmitted
	if join.IsAdmitted {
		c.runLocked(func() { v.storeAdmission(&join.State) })
	}
	c.Enqueue(func() { address.SendDirective(convertToDirective(join), 0) })
}
