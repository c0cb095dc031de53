package remote

import (
	"context"
	"time"

	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/edge/relay"
	"kiwara.example/steer/internal/lab/direct"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/runtime/clock"
)

// The viewers of time 0 connect from connectDelay after the process has started, when the edges listen, until the scenario time
// connectUntil. They begin no earlier than earliestConnectTime.
const (
	connectDelay        = 8 * clock.Second
	earliestConnectTime = -62 * clock.Second
	connectUntil        = -2 * clock.Second
)

// edgeLink carries the players' messages to the edges.
type edgeLink interface {
	// sendBatches sends in the background. The result is closed once the step need not wait for further outcomes.
	sendBatches(ctx context.Context, batches []*plant.Batch) <-chan struct{}
	getOutcomes() *outcomeQueue
	takeProgress() direct.Progress
	close() direct.Statistics
}

// directLink gives each player its own connection.
type directLink struct {
	outcomeQueue
	client *direct.Client
}

func (p *playerProcess) openEdgeLink(ctx context.Context, world *plant.World) (_ edgeLink, err error) {
	if p.Scenario.Player.LoadBalancer {
		world.IsEdgeDown = startHealthChecks(ctx, world.Topology, p.audience)
	}
	p.waitUntil(ctx, min(connectUntil, max(earliestConnectTime, p.readClock()+connectDelay)), nil)
	p.Logger.Info("connecting", "second", p.readClock()/clock.Second)
	if !p.HasConnections() {
		return newEdgeClient(p.Options, world.Topology)
	}
	world.LogsModules = true
	l := &directLink{}
	l.client, err = direct.New(ctx, direct.Options{
		Topology: world.Topology, SecretsDirectory: p.SecretsDirectory, AlwaysTLS: p.AlwaysTLS,
		StartingCeilingKbps: p.Scenario.ComputeStartingCeiling(), IsEdgeDown: world.IsEdgeDown,
		Enqueue: l.enqueue, OnGatePush: func(push edge.GatePush) { l.addPushes(relay.Pushes{ToGates: []edge.GatePush{push}}) },
	})
	if err != nil {
		return nil, err
	}
	world.OnGateRequest = l.client.RecordGateRequest
	l.client.Connect(p.audience, time.Until(p.Origin.Add(connectUntil.Duration())))
	return l, nil
}

func (l *directLink) sendBatches(_ context.Context, batches []*plant.Batch) <-chan struct{} {
	sent := make(chan struct{})
	l.client.SendBatches(batches)
	close(sent)
	return sent
}

func (l *directLink) takeProgress() direct.Progress { return l.client.TakeProgress() }

func (l *directLink) close() direct.Statistics { return l.client.Close() }
