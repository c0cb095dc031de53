package fuzz

import (
	"fmt"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/edge/relay"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

// maxSecondTabCount bounds the seats that second tabs leave behind.
const maxSecondTabCount = 5

func injectRandomEdges(r *run, _ generator, _ []*cluster.Process) (string, func()) {
	return "and all others", r.simulation.Plant.BalanceRequests()
}

// injectSecondTabs copies the states of a few standard players into tabs that poll and download nothing. The edge then gives
// one of the two, which may be the simulated player, a session of its own.
func injectSecondTabs(r *run, g generator, _ []*cluster.Process) (string, func()) {
	isActive, tabCount := true, 0
	var schedulePoll func(target *cluster.Process, tab []polling.Poll)
	schedulePoll = func(target *cluster.Process, tab []polling.Poll) {
		r.cluster.Schedule(r.cluster.Now()+g.drawTime(1500, 2500), func() {
			if !isActive {
				return
			}
			target.Submit(cluster.CallFunc(func(now clock.Millis, n *node.Node) {
				tab[0] = polling.Poll{State: tab[0].State, Pathway: tab[0].State.Path, Measurement: polling.Measurement{Path: topology.NoPop}}
				if core := n.Core().(*edge.Edge); (&relay.Messages{Polls: tab}).ValidateStates(core.GetTopology()) == nil {
					core.HandlePolls(now, tab)
				}
			}))
			schedulePoll(target, tab)
		})
	}
	r.simulation.OnReply = append(r.simulation.OnReply, func(exchange *engine.Exchange) {
		for index := range exchange.Polls {
			poll := &exchange.Polls[index]
			if isActive && tabCount < maxSecondTabCount && poll.State.Kind == player.Standard && poll.Source == polling.FromReload && poll.IsAdmitted {
				tabCount++
				schedulePoll(exchange.Process, []polling.Poll{{State: poll.State}})
			}
		}
	})
	return "or another edge", func() { isActive = false }
}

// delayedSettings is the fault type that appends a PoP, and newPopStream the random stream of that PoP's kind.
const (
	delayedSettings = "delayed settings"
	newPopStream    = 94
)

// newPopArrival is the entry of Outcome.Coverage for a viewer's arrival at an appended PoP.
const newPopArrival = "operator: new PoP got viewers"

// drawNewPop lets most plans append a PoP that serves viewers, of the standard or the premium tier.
func (p *Plan) drawNewPop() {
	p.NewPopProvider = selectOne(newGenerator(p.Seed, newPopStream), "", "bravo", "bravo", "cobalt")
}

// unlistNewPop makes a PoP of NewPopProvider the last one of s, and starts the nodes without it.
func (p *Plan) unlistNewPop(s *scenario.Scenario) {
	providers := slices.Clone(s.Topology.Providers)
	index, last := slices.IndexFunc(providers, func(each scenario.Provider) bool { return each.Name == p.NewPopProvider }), len(providers)-1
	providers[index], providers[last] = providers[last], providers[index]
	s.Topology.Providers = providers
	s.HasUnlistedPop = true
	// Each pop-agent needs a PoP from the start.
	s.Cluster.PopAgents = min(s.Cluster.PopAgents, len(s.ListPops())-1)
}

// appendUnlistedPop gives d the scenario's last PoP, with its provider and its pop-agents.
func (r *run) appendUnlistedPop(d *config.Deployment) {
	full := r.cluster.GetTopology()
	d.AppendNewEntries(full.Deployment)
	for index := range d.Nodes {
		listed := full.FindNode(topology.NodeID(d.Nodes[index].Name))
		d.Nodes[index].Pops, d.Nodes[index].StandbyPops = listed.Pops, listed.StandbyPops
	}
}

// injectDelayedSettings appends the scenario's unlisted PoP, or else a provider and a retired PoP of it, while no settings
// reach the targets.
func injectDelayedSettings(r *run, _ generator, targets []*cluster.Process) (string, func()) {
	isActive := true
	r.cluster.AddInterceptor(func(m *cluster.Message) {
		_, isSettings := m.Payload.(*message.Settings)
		m.IsLost = m.IsLost || isSettings && isActive && slices.Contains(targets, m.To)
	})
	if r.simulation.Scenario.HasUnlistedPop {
		r.changeDeployment(r.appendUnlistedPop, r.appendUnlistedPop)
		pops := r.cluster.GetTopology().Pops
		name := pops[len(pops)-1].Name
		r.simulation.OnRecord = append(r.simulation.OnRecord, func(record history.Record) {
			if record.Type == history.TypeArrivals && record.Pop == name && record.Count > 0 {
				r.coverage[newPopArrival]++
			}
		})
		return "with the new PoP " + name, func() { isActive = false }
	}
	if leader := r.cluster.FindLeader(config.RoleLedger, 0); leader != nil {
		leader.Submit(cluster.CallFunc(func(now clock.Millis, n *node.Node) {
			if proposeProvider(now, n.Core().(*ledger.Ledger)) == nil {
				r.coverage["operator: provider proposed"]++
			}
		}))
	}
	return "with a new provider", func() { isActive = false }
}

func proposeProvider(now clock.Millis, leader *ledger.Ledger) error {
	current := leader.GetHistory().GetCurrent()
	draft, err := settings.NewDraft(current, now, "fuzz", "fault simulation")
	if err != nil {
		return err
	}
	file := *current.Topology.Deployment
	provider := file.Providers[0]
	provider.Name = fmt.Sprint("provider", len(file.Providers))
	pop := config.Pop{Name: provider.Name + "-1", Provider: provider.Name, Region: file.Regions[0].Name, Retired: true}
	file.Providers = append(slices.Clip(file.Providers), provider)
	file.Pops = append(slices.Clip(file.Pops), pop)
	file.Nodes = slices.Clone(file.Nodes)
	agent := &file.Nodes[slices.IndexFunc(file.Nodes, func(n config.Node) bool { return n.Role == config.RolePopAgent })]
	agent.Pops = append(slices.Clip(agent.Pops), pop.Name)
	draft.ApplyFile(&file)
	encoded, _, err := draft.Build()
	if err != nil {
		return err
	}
	return leader.ProposeSettings(now, encoded)
}

// injectRegionChange removes one region's neighbors, and adds that region to the targets that lack it. Its end reverts both.
func injectRegionChange(r *run, g generator, targets []*cluster.Process) (string, func()) {
	initial := r.cluster.GetTopology()
	regionIndex := g.IntN(len(initial.Regions))
	region := initial.Deployment.Regions[regionIndex]
	buildEdit := func(neighbors, addedRegions []string) func(*config.Deployment) {
		return func(d *config.Deployment) {
			d.Regions, d.Nodes = slices.Clone(d.Regions), slices.Clone(d.Nodes)
			d.Regions[regionIndex].Neighbors = neighbors
			for _, target := range targets {
				regions := slices.Concat(initial.FindNode(target.ID).Regions, addedRegions)
				slices.Sort(regions)
				d.Nodes[slices.IndexFunc(d.Nodes, func(n config.Node) bool { return n.Name == string(target.ID) })].Regions = slices.Compact(regions)
			}
		}
	}
	return "and " + region.Name, r.changeDeployment(buildEdit(nil, []string{region.Name}), buildEdit(region.Neighbors, nil))
}
