package node

import (
	"kiwara.example/steer/internal/aggregator"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/controller"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/popagent"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/replica"
)

// definition is how a role joins a node.
type definition struct {
	// start creates the role's core.
	start func(env role.Environment, observer Observer) (registration, error)
	// listGroups returns the role's Raft groups. It is nil if the role is not replicated.
	listGroups func(*topology.Topology) []replica.Group
}

var definitions = map[config.Role]definition{
	config.RoleEdge:       {start: startEdge},
	config.RoleAggregator: {start: startAggregator},
	config.RolePopAgent:   {start: startPopAgent},
	config.RoleController: {start: startController, listGroups: controller.ListGroups},
	config.RoleLedger:     {start: startLedger, listGroups: ledger.ListGroups},
}

// Observer records what an edge applies.
type Observer = edge.Observer

// registration is a role's core, and the functions through which it takes part in the node's own protocols. Only core and
// fillStatus are required.
type registration struct {
	core role.Core
	// fillStatus adds the role's part to the node's status.
	fillStatus func(now clock.Millis, result *message.NodeStatus)
	// handOver moves work that is not replicated to other nodes.
	handOver func(now clock.Millis) (isDone bool)
	// replicas runs the Raft groups of a replicated role.
	replicas *replica.Host
	// setFrozen applies the emergency freeze.
	setFrozen func(isFrozen bool)
	// confirmOrders tells a pool's member that it has the current settings and freeze.
	confirmOrders func()
	// isClockAnnounced reports whether the other edges know the clock of this one.
	isClockAnnounced func(now clock.Millis) bool
	// setWrongClock tells the core whether another node of its role may have a better clock.
	setWrongClock func(isWrong bool)
	// findReportLag returns how far the PoPs' timestamps lag the node's clock, which is evidence in clock votes.
	findReportLag func() (lag clock.Millis, found bool)
	// ledger is the source of the settings, and the audit log of freezes, on the nodes that replicate them.
	ledger *ledger.Ledger
}

func startEdge(env role.Environment, observer Observer) (registration, error) {
	core := edge.New(env, observer)
	return registration{
		core: core, fillStatus: core.FillStatus, handOver: core.HandOver,
		setFrozen: core.SetFrozen, setWrongClock: core.SetWrongClock,
		confirmOrders: core.ConfirmOrders, isClockAnnounced: core.IsClockAnnounced,
	}, nil
}

func startAggregator(env role.Environment, _ Observer) (registration, error) {
	core := aggregator.New(env)
	return registration{core: core, fillStatus: core.FillStatus}, nil
}

func startPopAgent(env role.Environment, _ Observer) (registration, error) {
	core := popagent.New(env)
	return registration{core: core, fillStatus: core.FillStatus, handOver: core.HandOver, findReportLag: core.FindReportLag}, nil
}

func startController(env role.Environment, _ Observer) (registration, error) {
	core, err := controller.New(env)
	if err != nil {
		return registration{}, err
	}
	return registration{core: core, fillStatus: core.FillStatus, replicas: core.GetHost(), setFrozen: core.SetFrozen}, nil
}

func startLedger(env role.Environment, _ Observer) (registration, error) {
	core, err := ledger.New(env)
	if err != nil {
		return registration{}, err
	}
	return registration{core: core, fillStatus: core.FillStatus, replicas: core.GetHost(), ledger: core}, nil
}

// GetCore returns the core of n to a handler that is registered for its role. It panics if the core is not a Core.
func GetCore[Core any](n *Node) Core { return n.core.(Core) }
