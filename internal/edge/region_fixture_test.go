package edge

import (
	"fmt"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// regionFixture is two edges that have proven each other's clocks, and get leases, tokens and money each second.
type regionFixture struct {
	now      clock.Millis
	edges    [2]*Edge
	outboxes [2]*roletest.Outbox
	// lease is that of cohort 0. A new Sequence must accompany any change.
	lease *message.Lease
	shard *roletest.Shard
	// audiences has each edge's last.
	audiences [2]*message.Audience
	// isLedgerDown stops the ledger's rounds, and makes the batches unconfirmed. isSaleStopped drops the requests for credit.
	isLedgerDown, isSaleStopped bool
	// arrivalKbps is 0, or the bitrate that the unused tokens of each PoP allow.
	arrivalKbps int64
	// failingPops are those that the pop-agents signal as failing, and unknownPops those whose recovery is unknown.
	failingPops, unknownPops []topology.PopID
	// moduleCount is the number of module players that they signal on each other PoP.
	moduleCount float32
}

func newRegionFixture(deployment *config.Deployment) *regionFixture {
	f := &regionFixture{now: roletest.Start, shard: roletest.NewShard()}
	for index := range f.edges {
		env, outbox := roletest.NewEnvironment(topology.NodeID(fmt.Sprint("edge-", index+1)), uint64(index+1))
		env.Settings = settings.NewInitial(deployment)
		f.edges[index], f.outboxes[index] = New(env, nil), outbox
	}
	f.lease = lease.NewDefault(f.edges[0].GetTopology(), 0)
	f.lease.Hold = false
	f.lease.Sequence = 1
	f.advance(6 * clock.Second)
	return f
}

func newGatedDeployment() *config.Deployment {
	deployment := roletest.NewDeployment()
	for index := range deployment.Providers {
		deployment.Providers[index].Gate = config.GateSelfRun
	}
	return deployment
}

// setCeiling replaces the lease by one with kbps on every path.
func (f *regionFixture) setCeiling(kbps uint32, isHold bool) {
	next := &message.Lease{Sequence: f.lease.Sequence + 1, Pops: f.lease.Pops, Weights: f.lease.Weights, Hold: isHold}
	for range next.Pops {
		next.CeilingsKbps = append(next.CeilingsKbps, kbps)
	}
	f.lease = next
}

func (f *regionFixture) advance(duration clock.Millis) {
	for end := f.now + duration; f.now < end; {
		f.now += role.TickInterval
		if f.now%clock.Second == 0 && !f.isLedgerDown {
			f.shard.RunRound(f.now)
		}
		for index, e := range f.edges {
			if f.now%clock.Second == 0 {
				f.renewPermissions(e)
			}
			e.Tick(f.now)
			e.TakePushes()
			e.TakeGatePushes()
			for _, sent := range roletest.Take[*message.EdgeHealth](f.outboxes[index]) {
				f.edges[1-index].Receive(f.now, e.env.Self, sent.Payload)
			}
			if !f.isSaleStopped {
				for _, sent := range f.shard.TakeRequests(f.now, e.env.Self, f.outboxes[index]) {
					f.audiences[index] = sent.Payload.Audience
				}
			}
			*f.outboxes[index] = roletest.Outbox{}
		}
		for _, sent := range f.shard.Sell(f.now) {
			for _, e := range f.edges {
				if e.env.Self == sent.To {
					e.Receive(f.now, roletest.ShardLeader, sent.Payload)
				}
			}
		}
	}
}

func (f *regionFixture) renewPermissions(e *Edge) {
	now := int64(f.now)
	e.Receive(f.now, "controller-1", &message.Batch{
		Position: &message.ShardPosition{Epoch: 1, BatchNumber: uint64(now)}, Nonce: &message.Nonce{Incarnation: e.env.Incarnation, CreatedAtMs: now},
		TelemetryOldestMs: now, BudgetConfirmed: !f.isLedgerDown, Leases: []*message.Lease{f.lease},
	})
	for _, link := range e.tokens.agents {
		grants := &message.TokenGrants{EdgeIncarnation: e.env.Incarnation, RequestMs: now, LiveEdges: []*message.RegionEdges{{}}}
		for _, live := range f.edges {
			grants.LiveEdges[0].Clocks = append(grants.LiveEdges[0].Clocks, uint32(live.clocks.Own))
		}
		slices.Sort(grants.LiveEdges[0].Clocks)
		for _, pop := range link.pops {
			var signal *message.PopSignal
			switch {
			case slices.Contains(f.failingPops, pop):
				signal = &message.PopSignal{State: message.PopState_POP_STATE_FAILING}
			case slices.Contains(f.unknownPops, pop):
				signal = &message.PopSignal{State: message.PopState_POP_STATE_UNKNOWN}
			case f.moduleCount > 0:
				signal = &message.PopSignal{State: message.PopState_POP_STATE_HEALTHY, Audience: &message.PopAudience{ModuleCount: f.moduleCount}}
			}
			grants.Grants = append(grants.Grants, &message.TokenGrant{
				Pop: uint32(pop), Signal: signal, UsedLimit: 1e9, SpareCount: 1e9, ValidUntilMs: now + 1500,
				HasKbpsLimit: f.arrivalKbps != 0, UsedKbpsLimit: e.tokens.pops[pop].usedKbps + f.arrivalKbps, SpareKbps: 1e9,
			})
		}
		e.Receive(f.now, link.agent, grants)
	}
}

// testViewer is a healthy player that takes every reply.
type testViewer struct {
	*regionFixture
	state  playback.State
	source polling.Source
	// route is 0 for a player that polls, and otherwise that of its WebSocket.
	route uint32
}

func (f *regionFixture) join(kind player.Kind) *testViewer {
	v := &testViewer{regionFixture: f, state: playback.NewState(1, 0, f.now+clock.Hour), source: polling.FromToken}
	v.state.Kind = kind
	f.edges[0].Join(f.now, &v.state)
	return v
}

func (v *testViewer) buildPoll() polling.Poll {
	p := polling.Poll{
		State: v.state, Source: v.source, Pathway: v.state.Path, Route: v.route, ElapsedMs: uint32(v.now - v.state.IssuedAt),
		Measurement: polling.Measurement{
			Path: v.state.Path, BitrateKbps: v.state.Ceiling.Kbps, BufferMs: 7400, ThroughputKbps: 40_000,
			Flags: player.HasBitrate | player.HasBuffer | player.HasThroughput, HasState: true,
		},
	}
	if v.route != 0 {
		p.Flags = player.AcceptsPush
	}
	return p
}

// send returns the nominal ceiling of the reply to p.
func (v *testViewer) send(edgeIndex int, p polling.Poll) uint32 {
	polls := []polling.Poll{p}
	e := v.edges[edgeIndex]
	e.HandlePolls(v.now, polls)
	v.state, v.source = polls[0].State, polling.FromReload
	ladder := e.GetTopology().Channels[v.state.Channel].Ladder
	return ladder[v.state.Ceiling.RungAt(ladder, v.now)]
}

// play polls pollCount times at the default interval, and returns the last nominal ceiling.
func (v *testViewer) play(edgeIndex, pollCount int) (kbps uint32) {
	for range pollCount {
		v.advance(2 * clock.Second)
		kbps = v.send(edgeIndex, v.buildPoll())
	}
	return kbps
}
