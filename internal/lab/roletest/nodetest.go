// Package roletest provides a small deployment and a recording environment for the tests of one core.
package roletest

import (
	"log/slog"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// Start is the time at which an environment starts: ten minutes into a budget window.
const Start = 500_000*clock.Hour + 10*clock.Minute

// The PoPs of NewDeployment.
const (
	AlphaPop topology.PopID = iota
	BravoPop
	PremiumPop
)

// NewDeployment returns one region with one shard, four cohorts, three PoPs and two edges.
func NewDeployment() *config.Deployment {
	deployment := &config.Deployment{
		LadderKbps: []int{365, 730, 1100, 2000, 3000, 4500},
		Budget:     config.Budget{CapDollars: 100},
		Providers: []config.Provider{
			{Name: "alpha", PricePerGB: 0.002}, {Name: "bravo", PricePerGB: 0.002},
			{Name: "cobalt", Tier: config.TierPremium, PricePerGB: 0.008},
		},
		Regions:       []config.Region{{Name: "north"}},
		ISPs:          []string{"cable", "fiber"},
		DeviceClasses: []config.DeviceClass{{Name: "tv", MaxKbps: 4500}, {Name: "mobile", MaxKbps: 3000}},
		Pops: []config.Pop{
			{Name: "alpha-1", Provider: "alpha", Region: "north"}, {Name: "bravo-1", Provider: "bravo", Region: "north"},
			{Name: "cobalt-1", Provider: "cobalt", Region: "north"},
		},
		ReplicaCount: 1,
		Nodes: []config.Node{
			{Name: "edge-1", Role: config.RoleEdge, Regions: []string{"north"}},
			{Name: "edge-2", Role: config.RoleEdge, Regions: []string{"north"}},
			{Name: "aggregator-1", Role: config.RoleAggregator}, {Name: "aggregator-2", Role: config.RoleAggregator},
			{Name: "controller-1", Role: config.RoleController}, {Name: "ledger-1", Role: config.RoleLedger},
			{Name: "agent-1", Role: config.RolePopAgent, Pops: []string{"alpha-1", "cobalt-1"}},
			{Name: "agent-2", Role: config.RolePopAgent, Pops: []string{"bravo-1"}},
		},
	}
	deployment.ApplyDefaults()
	return deployment
}

// Sent is one message that a core sent.
type Sent[T proto.Message] struct {
	To      topology.NodeID
	Payload T
}

// Outbox collects the messages of a core.
type Outbox struct {
	messages []Sent[proto.Message]
}

// Take removes and returns the messages of type T, in the order sent.
func Take[T proto.Message](outbox *Outbox) []Sent[T] {
	var taken []Sent[T]
	kept := outbox.messages[:0]
	for _, sent := range outbox.messages {
		if payload, matches := sent.Payload.(T); matches {
			taken = append(taken, Sent[T]{sent.To, payload})
		} else {
			kept = append(kept, sent)
		}
	}
	outbox.messages = kept
	return taken
}

// NewEnvironment returns the environment of the node self of NewDeployment.
func NewEnvironment(self topology.NodeID, incarnation uint64) (role.Environment, *Outbox) {
	outbox := &Outbox{}
	env := role.Environment{
		Self: self, Incarnation: incarnation, StartedAt: Start, Settings: settings.NewInitial(NewDeployment()),
		Logger: slog.New(slog.DiscardHandler), FileSystem: disk.New(), GetClockOffset: func() clock.Millis { return Start },
		AreSettingsConfirmed: func() bool { return true },
		Send: func(to topology.NodeID, payload proto.Message) {
			outbox.messages = append(outbox.messages, Sent[proto.Message]{to, payload})
		},
	}
	return env, outbox
}
