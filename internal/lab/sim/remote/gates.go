package remote

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/sim/parallel"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	// admissionTimeout is that of steer gate for one request. Canceling a request closes its connection, so a shorter one would cost a slow
	// pop-agent a handshake for each check.
	admissionTimeout = 1500 * time.Millisecond
	// checksInFlight is the number of concurrent requests for one batch.
	checksInFlight = 4
)

// gateClient makes the admission checks of the simulated self-run gates, at the pop-agents' public endpoint. It signs
// the playback token that a real gate would find in the request.
type gateClient struct {
	client   *http.Client
	topology *topology.Topology
	tokens   *playback.Signer
	// failingAgents is a set of topology.NodeID.
	failingAgents sync.Map
}

func newGateClient(options *Options, topo *topology.Topology) (*gateClient, error) {
	client, err := pki.NewHTTPClient(options.SecretsDirectory, pki.Pop)
	if err != nil {
		return nil, err
	}
	keys, err := pki.ReadKeys(options.SecretsDirectory)
	getKeys := func(purpose pki.KeyPurpose) []pki.Key { return keys[purpose] }
	return &gateClient{client: client, topology: topo, tokens: playback.NewSigner(playback.Token, getKeys)}, err
}

func (c *gateClient) close() { c.client.CloseIdleConnections() }

// sendBatches checks batches in the background. The result is closed once each has added its outcome to outcomes.
func (c *gateClient) sendBatches(ctx context.Context, batches []*plant.AdmissionBatch, outcomes *outcomeQueue) <-chan struct{} {
	return runRequests(ctx, gate.AdmissionLifetime, batches, func(ctx context.Context, batch *plant.AdmissionBatch) {
		// Only the granting agent admits. Like a real gate, this one asks a failing agent last.
		var working, failing []topology.NodeID
		for _, agent := range c.topology.Pops[batch.Pop].ListAgents() {
			if _, isFailing := c.failingAgents.Load(agent); isFailing {
				failing = append(failing, agent)
			} else {
				working = append(working, agent)
			}
		}
		isAnswered := false
		for _, agent := range append(working, failing...) {
			isAnswered = ctx.Err() == nil && c.askAgent(ctx, agent, batch) || isAnswered
		}
		outcomes.add(batch, isAnswered)
	})
}

// askAgent sends the checks of batch that are not admitted yet, and reports whether agent answered any.
func (c *gateClient) askAgent(ctx context.Context, agent topology.NodeID, batch *plant.AdmissionBatch) bool {
	var isAnswered, hasFailed atomic.Bool
	parallel.Run(checksInFlight, len(batch.Checks), func(index int) {
		switch check := &batch.Checks[index]; {
		case check.IsAdmitted || ctx.Err() != nil:
		case c.sendCheck(ctx, agent, batch.Pop, check) == nil:
			isAnswered.Store(true)
		default:
			hasFailed.Store(true)
		}
	})
	if isAnswered.Load() {
		c.failingAgents.Delete(agent)
	} else if hasFailed.Load() {
		c.failingAgents.Store(agent, true)
	}
	return isAnswered.Load()
}

func (c *gateClient) sendCheck(ctx context.Context, agent topology.NodeID, pop topology.PopID, check *plant.AdmissionCheck) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), admissionTimeout)
	defer cancel()
	now := clock.FromTime(time.Now())
	state := playback.NewState(check.Session, 0, now+clock.Minute)
	state.Ceiling.Kbps = check.Kbps
	state.Path = pop
	if check.IsDirected {
		state.MovedAt = now
	}
	query := url.Values{"pop": {c.topology.Pops[pop].Name}, "token": {string(c.tokens.AppendSigned(nil, &state))}}
	target := pki.BuildBaseURL(c.topology.FindNode(agent).PublicAddress) + gate.AdmissionPath + "?" + query.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return err
	}
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices && response.StatusCode != http.StatusTooManyRequests {
		return fmt.Errorf("%s answered an admission check with %s", agent, response.Status)
	}
	check.IsAdmitted = response.StatusCode != http.StatusTooManyRequests
	_, err = io.Copy(io.Discard, response.Body)
	return err
}
