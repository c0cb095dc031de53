package status

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	maxListedCount = 10
	maxTimelyAge   = 3 * nodestatus.Interval / 2
	// maxReplicaDelay allows for the replicas' status messages being up to nodestatus.MaxAge apart.
	maxReplicaDelay = 2 * nodestatus.MaxAge
)

// Snapshot is what a ledger has received. It shares nothing mutable with the ledger.
type Snapshot struct {
	Now  clock.Millis
	Self topology.NodeID
	// Settings has the members of the pools in its topology.
	Settings *settings.Settings
	Statuses map[topology.NodeID]*message.NodeStatus
	// Spend is the settled spend of the current budget window, or nil if there is none yet.
	Spend *message.WindowSpend
	// MayBeSuperseded is Cluster.MayBeSuperseded.
	MayBeSuperseded bool
}

// getLiveStatus returns nil for a silent node.
func (s *Snapshot) getLiveStatus(id topology.NodeID) *message.NodeStatus {
	if status := s.Statuses[id]; status != nil && s.Now-clock.Millis(status.CreatedAtMs) <= nodestatus.MaxAge {
		return status
	}
	return nil
}

func (s *Snapshot) findNewestFreeze() (newest *message.Freeze) {
	for _, status := range s.Statuses {
		if CompareFreezes(status.Freeze, newest) > 0 {
			newest = status.Freeze
		}
	}
	return newest
}

// audienceTotals is the sum over the live edges.
type audienceTotals struct {
	*headcounts
	arms           []*message.ArmSamples
	movesPerSecond map[[2]uint32]float64
	joiners        joinerSet
	isPartial      bool
	// hasOverdueEdge means that a live status is older than maxTimelyAge.
	hasOverdueEdge bool
}

// headcounts is the viewers of all live edges at countedAt.
type headcounts struct {
	countedAt              clock.Millis
	all                    message.Headcount
	regions, pops, cohorts HeadcountByKey
	isps, shards, channels HeadcountByKey
}

// HeadcountByKey sums the headcounts of regions, PoPs or cohorts.
type HeadcountByKey map[uint32]*message.Headcount

func (m HeadcountByKey) findOrCreate(key uint32) *message.Headcount {
	if m[key] == nil {
		m[key] = &message.Headcount{Key: key}
	}
	return m[key]
}

// AddAll adds each of groups to the sum for its key.
func (m HeadcountByKey) AddAll(groups []*message.Headcount) {
	for _, group := range groups {
		m.findOrCreate(group.GetKey()).Add(group)
	}
}

// ListCohorts names the cohorts of t in m, and returns the worst maxCount, worst first.
func (m HeadcountByKey) ListCohorts(t *topology.Topology, maxCount int, measureCoverage func(edges []topology.NodeID) Coverage) []Group {
	var worst []*message.Headcount
	for key, counts := range m {
		if t.HasCohort(topology.CohortID(key)) {
			worst = nodestatus.InsertWorstCohort(worst, counts, t, maxCount)
		}
	}
	groups := []Group{}
	for _, counts := range worst {
		cohort := topology.CohortID(counts.Key)
		group := Group{t.FormatCohort(cohort), NewAudience(counts)}
		group.Coverage = measureCoverage(t.Regions[cohort.Region()].Edges)
		groups = append(groups, group)
	}
	return groups
}

func (s *Snapshot) sumEdges() *audienceTotals {
	totals := &audienceTotals{movesPerSecond: map[[2]uint32]float64{}, headcounts: &headcounts{
		countedAt: s.Now, regions: HeadcountByKey{}, pops: HeadcountByKey{}, cohorts: HeadcountByKey{},
		isps: HeadcountByKey{}, shards: HeadcountByKey{}, channels: HeadcountByKey{},
	}}
	for _, id := range s.Settings.Topology.ListNodes(config.RoleEdge) {
		edge := s.getLiveStatus(id).GetEdge()
		totals.isPartial = totals.isPartial || edge == nil || edge.IsRecounting || edge.IsStarting
		totals.hasOverdueEdge = totals.hasOverdueEdge || edge != nil && s.Now-clock.Millis(s.Statuses[id].CreatedAtMs) > maxTimelyAge
		totals.all.Add(edge.GetSteered())
		totals.all.Add(edge.GetUnsteered())
		if edge.GetArms() != nil {
			totals.arms = append(totals.arms, edge.Arms)
		}
		totals.regions.AddAll(edge.GetRegions())
		totals.pops.AddAll(edge.GetPops())
		totals.isps.AddAll(edge.GetIsps())
		totals.shards.AddAll(edge.GetShards())
		totals.channels.AddAll(edge.GetChannels())
		totals.cohorts.AddAll(edge.GetWorstCohorts())
		totals.joiners.addEdge(edge)
		for _, move := range edge.GetMoves() {
			totals.movesPerSecond[[2]uint32{move.FromPop, move.ToPop}] += numeric.DivideOrZero(1000*move.Count, edge.IntervalMs)
		}
	}
	// A joiner without a path is neither steered nor unsteered.
	for _, region := range totals.regions {
		totals.all.RefusedCount += region.RefusedCount
	}
	return totals
}

// buildCluster fills the parts of the view that need no earlier snapshot. An identifier that this ledger's settings
// lack, from a node with a newer version, is left out.
func (s *Snapshot) buildCluster(totals *audienceTotals) *Cluster {
	t := s.Settings.Topology
	cluster := &Cluster{
		Time: s.Now.Time(), Source: string(s.Self), SettingsVersion: s.Settings.Version, Freeze: NewFreeze(s.findNewestFreeze()),
		MayBeSuperseded: s.MayBeSuperseded, Mode: t.Deployment.Steering.Mode, CanaryShare: t.Deployment.Steering.CanaryShare,
		Audience: NewAudience(&totals.all), IsPartial: totals.isPartial, WaitingCount: totals.joiners.estimateCount(),
		Budget: s.buildBudget(money.Rate(totals.all.SpendRate)), Pops: s.buildPops(totals.pops),
		WorstCohorts: totals.cohorts.ListCohorts(t, maxListedCount, s.measureCoverage), Moves: []Move{}, Overrides: ListOverrides(s.Now, s.Settings),
		Nodes: s.buildNodes(), Shards: s.buildShards(totals.shards), Channels: s.listChannels(totals.channels), ISPs: t.Deployment.ISPs,
	}
	for id, region := range t.Regions {
		cluster.Regions = append(cluster.Regions, Group{region.Name, NewAudience(totals.regions[uint32(id)])})
	}
	for id := range cluster.ISPs {
		cluster.ISPAudiences = append(cluster.ISPAudiences, NewAudience(totals.isps[uint32(id)]))
	}
	for pair, perSecond := range totals.movesPerSecond {
		cluster.MovesPerSecond += perSecond
		if int(max(pair[0], pair[1])) < len(t.Pops) {
			cluster.Pops[pair[0]].DeparturesPerSecond += perSecond
			cluster.Pops[pair[1]].ArrivalsPerSecond += perSecond
			cluster.Moves = append(cluster.Moves, Move{t.Pops[pair[0]].Name, t.Pops[pair[1]].Name, perSecond})
		}
	}
	slices.SortFunc(cluster.Moves, func(a, b Move) int {
		return cmp.Or(cmp.Compare(b.PerSecond, a.PerSecond), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
	})
	cluster.Moves = cluster.Moves[:min(len(cluster.Moves), maxListedCount)]
	s.addCoverage(cluster)
	return cluster
}

// SortWorstFirst orders groups by stalled viewers, then by viewers.
func SortWorstFirst(groups []Group) {
	slices.SortFunc(groups, func(a, b Group) int {
		return cmp.Or(cmp.Compare(b.StalledCount, a.StalledCount), cmp.Compare(b.ViewerCount, a.ViewerCount), cmp.Compare(a.Name, b.Name))
	})
}

// ListOverrides returns the overrides that are active at now.
func ListOverrides(now clock.Millis, current *settings.Settings) []Override {
	overrides := []Override{}
	for _, o := range current.Overrides {
		if o.IsActive(now) {
			overrides = append(overrides, Override{o.Id, o.String(), o.Author, o.Reason, toTime(o.ExpiresAtMs)})
		}
	}
	return overrides
}

// FindLedgerLeader returns the live ledger that leads in the highest term, or "".
func (s *Snapshot) FindLedgerLeader() topology.NodeID {
	var leader topology.NodeID
	for _, id := range s.Settings.Topology.ListNodes(config.RoleLedger) {
		ledger := s.getLiveStatus(id).GetLedger()
		if ledger.GetLeading() && ledger.Term >= s.Statuses[leader].GetLedger().GetTerm() {
			leader = id
		}
	}
	return leader
}

// computeFinalEstimate returns the settled spend that no meter will confirm, such as that before a PoP's first reading.
func (s *Snapshot) computeFinalEstimate(window topology.BudgetWindow) money.Micros {
	if topology.BudgetWindow(s.Spend.GetWindow()) != window {
		return 0
	}
	micros := s.Spend.GetBoundMicros()
	for _, metered := range s.Spend.GetProviderMicros() {
		micros -= metered
	}
	return money.Micros(max(micros, 0))
}

// findBudgetWindow returns the window that the status of leader describes. Around a boundary, that is not the one of s.Now.
func (s *Snapshot) findBudgetWindow(leader topology.NodeID) topology.BudgetWindow {
	return s.Settings.Topology.Windows.WindowAt(cmp.Or(clock.Millis(s.Statuses[cmp.Or(leader, s.Self)].GetCreatedAtMs()), s.Now))
}

func (s *Snapshot) buildBudget(spendRate money.Rate) Budget {
	windows := s.Settings.Topology.Windows
	leader := s.FindLedgerLeader()
	window := s.findBudgetWindow(leader)
	limit, target := s.Settings.GetCap(window)
	nextLimit, _ := s.Settings.GetCap(window + 1)
	end := windows.StartOf(window + 1)
	ledger := s.Statuses[cmp.Or(leader, s.Self)].GetLedger()
	if topology.BudgetWindow(ledger.GetWindow()) != window {
		ledger = nil
	}
	spent := money.Micros(ledger.GetSpentMicros())
	committed := money.Micros(ledger.GetCommittedMicros())
	// The status of the leader may precede a higher cap in s.Settings.
	isCapPending := ledger.GetIsCapPending() && committed > limit
	return Budget{
		WindowStart: windows.StartOf(window).Time(), WindowEnd: end.Time(), Leader: string(leader),
		CapDollars: limit.Dollars(), TargetDollars: target.Dollars(), NextCapDollars: nextLimit.Dollars(),
		SpentDollars: spent.Dollars(), CommittedDollars: committed.Dollars(), IsCapPending: isCapPending,
		EstimatedDollars: min(spent, money.Micros(ledger.GetEstimatedMicros())+s.computeFinalEstimate(window)).Dollars(),
		OverheadDollars:  money.Micros(ledger.GetOverheadMicros()).Dollars(),
		LowestCapDollars: money.Micros(ledger.GetLowestCapMicros()).Dollars(), TargetKbps: ledger.GetTargetKbps(),
		EnforcedViewerCount: ledger.GetEnforcedViewerCount(), ManifestViewerCount: ledger.GetManifestViewerCount(),
		// Without a leader's forecast, the current rate is extrapolated.
		ForecastDollars: cmp.Or(money.Micros(ledger.GetForecastMicros()), spent+spendRate.CostOver(max(0, end-s.Now))).Dollars(),
	}
}

func (s *Snapshot) buildPops(audiences HeadcountByKey) []Pop {
	t := s.Settings.Topology
	pops := make([]Pop, len(t.Pops))
	for id, configured := range t.Deployment.Pops {
		isDrainOfPop := func(o *settings.Override) bool {
			return o.Kind == settings.KindDrain && o.IsActive(s.Now) && o.ExcludesPop(topology.PopID(id))
		}
		pops[id] = Pop{
			Group: Group{configured.Name, NewAudience(audiences[uint32(id)])}, Provider: configured.Provider,
			Region: configured.Region, IsPremium: t.Pops[id].Premium, Health: PopUnknown,
			IsDrained: configured.Retired || slices.ContainsFunc(s.Settings.Overrides, isDrainOfPop), isRetired: configured.Retired,
			hasGate: t.Pops[id].Gate == config.GateSelfRun,
		}
	}
	s.fillUsageTimes(pops)
	for _, agent := range t.ListNodes(config.RolePopAgent) {
		for _, reported := range s.getLiveStatus(agent).GetPops() {
			if int(reported.Pop) >= len(pops) || toTime(reported.ReportedAtMs).Before(pops[reported.Pop].ReportedAt) {
				continue
			}
			pop := &pops[reported.Pop]
			pop.Health = PopHealthy
			pop.ReportedAt = toTime(reported.ReportedAtMs)
			pop.TargetKbps = reported.TargetKbps
			pop.CapacityKbps = reported.CapacityKbps
			pop.EstimatedCapacityKbps = reported.EstimatedCapacityKbps
			if !t.Pops[reported.Pop].IsDeclared {
				pop.LoadKbps = new(reported.LoadKbps)
			}
			pop.agentStartedAt = toTime(s.Statuses[agent].StartedAtMs)
			pop.reportValidity = clock.Millis(reported.ValidForMs).Duration()
			pop.Headroom = reported.Headroom
			if clock.Millis(s.Statuses[agent].CreatedAtMs-reported.ReportedAtMs) > max(nodestatus.MaxAge, clock.Millis(reported.ValidForMs)) {
				pop.Health = PopSilent
			}
			pop.IsFailing = reported.Failing
			pop.failingCount = float64(reported.FailingCount)
			pop.progressCount = float64(reported.ProgressCount)
			pop.availableKbps = reported.AvailableKbps
			pop.advertProblem = reported.AdvertProblem
		}
	}
	return pops
}

// fillUsageTimes sets the newest log line and meter reading of each of pops.
func (s *Snapshot) fillUsageTimes(pops []Pop) {
	for id := range s.Statuses {
		live := s.getLiveStatus(id)
		for pop, atMs := range live.GetEdge().GetLoggedAtMs() {
			if pop < len(pops) && toTime(atMs).After(pops[pop].LoggedAt) {
				pops[pop].LoggedAt = toTime(atMs)
			}
		}
		for _, reported := range live.GetPops() {
			if int(reported.Pop) < len(pops) && toTime(reported.MeteredAtMs).After(pops[reported.Pop].MeteredAt) {
				pops[reported.Pop].MeteredAt, pops[reported.Pop].CumulativeBytes = toTime(reported.MeteredAtMs), reported.CumulativeBytes
			}
		}
	}
}

func (s *Snapshot) buildNodes() []Node {
	var nodes []Node
	for _, configured := range s.Settings.Topology.Processes {
		id := topology.NodeID(configured.Name)
		last := s.Statuses[id]
		node := Node{
			Name: configured.Name, Role: configured.Role, Site: configured.Site, IsSilent: s.getLiveStatus(id) == nil,
			HeardAt: toTime(last.GetCreatedAtMs()), StartedAt: toTime(last.GetStartedAtMs()), IsFrozen: last.GetFreeze().GetFrozen(),
			UnreadyReason: last.GetUnreadyReason(), SettingsVersion: last.GetSettingsVersion(),
			ViewerCount: last.GetEdge().GetSteered().GetViewerCount() + last.GetEdge().GetUnsteered().GetViewerCount(),
		}
		if last.GetLedger().GetLeading() {
			node.LedGroupCount++
		}
		for _, shard := range last.GetShards() {
			if shard.Leading {
				node.LedGroupCount++
			}
		}
		nodes = append(nodes, node)
	}
	return nodes
}

func (s *Snapshot) buildShards(audiences HeadcountByKey) []Shard {
	t := s.Settings.Topology
	shards := make([]Shard, len(t.Shards))
	for id, configured := range t.Shards {
		shards[id] = Shard{ID: id, Region: t.Regions[configured.Region].Name, CurrentReplicas: []string{}}
		shards[id].viewerCount = audiences[uint32(id)].GetViewerCount()
		for _, replica := range configured.Replicas {
			shards[id].Replicas = append(shards[id].Replicas, string(replica))
		}
	}
	forEachReplica := func(visit func(string, *Shard, *message.ShardStatus)) {
		for _, controller := range t.ListNodes(config.RoleController) {
			for _, replica := range s.getLiveStatus(controller).GetShards() {
				if int(replica.Shard) < len(shards) {
					visit(string(controller), &shards[replica.Shard], replica)
				}
			}
		}
	}
	forEachReplica(func(controller string, shard *Shard, replica *message.ShardStatus) {
		shard.BatchNumber = max(shard.BatchNumber, replica.BatchNumber)
		shard.HaltReason = cmp.Or(shard.HaltReason, replica.HaltReason)
		if replica.Leading && replica.Epoch >= shard.Epoch {
			shard.Leader = controller
			shard.Epoch = replica.Epoch
			shard.TelemetryNewestAt = toTime(replica.TelemetryNewestMs)
			shard.IsBudgetConfirmed = replica.BudgetConfirmed
			shard.Aggregators = append([]string{}, replica.Subscription.GetAggregators()...)
			shard.EventsPerSecond = int64(replica.EventsPerSecond)
			shard.links = replica.Links
		}
	})
	maxBatchLag := uint64(math.Ceil(maxReplicaDelay.Seconds() / t.Deployment.Policy.Period.Seconds()))
	forEachReplica(func(controller string, shard *Shard, replica *message.ShardStatus) {
		if replica.BatchNumber > 0 && replica.BatchNumber+maxBatchLag >= shard.BatchNumber {
			shard.CurrentReplicas = append(shard.CurrentReplicas, controller)
		}
	})
	return shards
}
