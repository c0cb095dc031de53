package plant

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/lab/sim/parallel"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/runtime/clock"
)

// A scenario has about targetPartitionCount partitions, within these limits of their size.
const (
	targetPartitionCount = 32
	minPartitionSize     = 8192
	maxPartitionSize     = 16384
)

// partitionLayout places one partition: it has rank among the count partitions of its region.
type partitionLayout struct {
	region, rank, count int
	// viewerCount is the expected size at the region's peak.
	viewerCount int
}

// layOutPartitions returns the partitions of the world, ordered by region.
func (w *World) layOutPartitions() []partitionLayout {
	s := w.Scenario
	size := float64(cmp.Or(w.PartitionSize, min(max(s.Audience.PeakViewers/targetPartitionCount, minPartitionSize), maxPartitionSize)))
	// The audience peaks at a point of the curve, or at the start, the end of the ramp or the end of an event.
	instants := []time.Duration{0, s.Duration}
	for _, point := range s.Audience.Curve {
		instants = append(instants, point.At)
	}
	var layouts []partitionLayout
	for index, region := range w.Regions {
		regionInstants := slices.Clone(instants)
		for _, event := range region.Events {
			regionInstants = append(regionInstants, event.At+event.Ramp, event.At+event.For-1)
		}
		peak := 0.0
		for _, at := range regionInstants {
			viewers := 0.0
			for _, group := range region.groups {
				viewers += group.computeViewers(s.Audience.Curve, min(at, s.Duration))
			}
			peak = max(peak, viewers)
		}
		count := max(1, int(math.Ceil(peak/size)))
		for rank := range count {
			layouts = append(layouts, partitionLayout{index, rank, count, int(peak)/count + len(region.groups)})
		}
	}
	return layouts
}

// Audience is the players of a world, or one process's part of them. A step is CollectReports, MeasureDemand and
// Deliver, in that order. The argument now is the scenario time on the players' clock, which dates reports and
// directives. It equals the time of the step unless the process has fallen behind real time.
type Audience struct {
	partitions  []*partition
	workerCount int
	step        int
	batches     []*Batch
	// pathsByPop is indexed by topology.PopID.
	pathsByPop [][]partitionPath
	tally      *report.Tally
	// groupLogs is indexed by topology.ShardID.
	groupLogs []group.Log
}

// partitionPath is a PoP's index in the paths of a partition.
type partitionPath struct {
	partition *partition
	path      int
}

// NewAudience creates part partIndex of partCount. The parts have similar sizes, and each covers consecutive
// regions. The audience runs on workerCount goroutines, and adds to tally at the end of each second.
func NewAudience(world *World, partIndex, partCount, workerCount int, tally *report.Tally) *Audience {
	layouts := world.layOutPartitions()
	totalViewers := 0
	earlierViewers := 0
	var included, selected []int
	for index, layout := range layouts {
		if world.IsExcluded == nil || !world.IsExcluded(index) {
			included = append(included, index)
			totalViewers += layout.viewerCount
		}
	}
	for _, index := range included {
		viewerCount := layouts[index].viewerCount
		if (earlierViewers+viewerCount/2)*partCount/totalViewers == partIndex {
			selected = append(selected, index)
		}
		earlierViewers += viewerCount
	}
	a := &Audience{
		partitions: make([]*partition, len(selected)), workerCount: min(workerCount, len(selected)),
		pathsByPop: make([][]partitionPath, len(world.Pops)), tally: tally, groupLogs: make([]group.Log, len(world.Topology.Shards)),
	}
	a.runParallel(func(index int) { a.partitions[index] = newPartition(world, layouts[selected[index]], selected[index]) })
	for _, p := range a.partitions {
		p.playlists = sharedPlaylists{logs: a.groupLogs, requests: map[PlaylistRequest]bool{}}
		for index, path := range p.region.Paths {
			a.pathsByPop[path.Pop] = append(a.pathsByPop[path.Pop], partitionPath{p, index})
		}
	}
	return a
}

// runParallel calls visit with the index of each partition.
func (a *Audience) runParallel(visit func(index int)) {
	parallel.Run(a.workerCount, len(a.partitions), visit)
}

// GetStepTime returns the scenario time at which the current step starts.
func (a *Audience) GetStepTime() clock.Millis { return clock.Millis(a.step) * StepMs }

// CanUse reports whether any of the players may use pop.
func (a *Audience) CanUse(pop topology.PopID) bool { return len(a.pathsByPop[pop]) > 0 }

// CollectReports lets viewers join and leave, and returns the reports that are due. The list is valid until the
// next call. It is empty under the static policy.
func (a *Audience) CollectReports(now clock.Millis) []*Batch {
	a.runParallel(func(index int) { a.partitions[index].collectReports(now) })
	a.batches = a.batches[:0]
	for _, p := range a.partitions {
		for _, batch := range p.outgoing {
			if batch != nil {
				a.batches = append(a.batches, batch)
			}
		}
	}
	return a.batches
}

// ListAdmissionBatches returns the gates' checks that CollectReports has found due.
func (a *Audience) ListAdmissionBatches() []*AdmissionBatch {
	var batches []*AdmissionBatch
	for _, p := range a.partitions {
		batches = append(batches, p.gates.outgoing...)
	}
	return batches
}

// SendPushes passes on what an edge has pushed. It is called between CollectReports and MeasureDemand, and ignores the
// sessions of other processes.
func (a *Audience) SendPushes(pushes []edge.Push, gatePushes []edge.GatePush) {
	for index := range pushes {
		a.visitPartitions(pushes[index].Path, func(p *partition) bool { return p.sendPush(&pushes[index]) })
	}
	for index := range gatePushes {
		a.visitPartitions(gatePushes[index].Pop, func(p *partition) bool { return p.sendGatePush(&gatePushes[index]) })
	}
}

// visitPartitions calls visit for the partitions that may use pop, until it returns true.
func (a *Audience) visitPartitions(pop topology.PopID, visit func(*partition) bool) {
	if int(pop) >= len(a.pathsByPop) {
		return
	}
	for _, user := range a.pathsByPop[pop] {
		if visit(user.partition) {
			return
		}
	}
}

// MeasureDemand lets the players take their directives and start their requests.
func (a *Audience) MeasureDemand(now clock.Millis) {
	a.runParallel(func(index int) { a.partitions[index].measureDemand(now) })
}

// SumDemandBytes returns the field Bytes of SumDemand, at a small part of its cost.
func (a *Audience) SumDemandBytes(pop topology.PopID) int64 {
	var bytes int64
	for _, user := range a.pathsByPop[pop] {
		bytes += user.partition.demands[user.path].Bytes
	}
	return bytes
}

// SumDemand sets sum to this step's demand on pop.
func (a *Audience) SumDemand(pop topology.PopID, sum *Demand) {
	*sum = Demand{}
	for _, user := range a.pathsByPop[pop] {
		if demand := &user.partition.demands[user.path]; demand.Bytes > 0 {
			sum.Add(demand, 1)
		}
	}
}

// Deliver ends the step. shares holds each PoP's fair share in bytes per step.
func (a *Audience) Deliver(shares []int32) {
	a.runParallel(func(index int) { a.partitions[index].deliver(shares) })
	a.step++
	if a.step%report.StepsPerSecond == 0 {
		for _, p := range a.partitions {
			p.statistics.flushSecond(a.tally, p.region.ID, a.step/report.StepsPerSecond-1, p.getStepTime() > p.world.Scenario.Warmup)
		}
	}
}

// Finish follows the last step. It adds the joins to the tally, and leaves the arrivals of the last 10 s for SumUsage.
func (a *Audience) Finish() {
	for _, p := range a.partitions {
		p.resetUsages()
		p.closeArrivals(p.step)
		for index := range int32(len(p.viewers)) {
			p.recordStartup(index)
		}
		a.tally.Joins.Add(p.statistics.joins)
	}
}

// CountRefusedJoins returns the number of joiners after the warm-up that have been refused so far.
func (a *Audience) CountRefusedJoins() (refusedCount int64) {
	for _, p := range a.partitions {
		refusedCount += p.statistics.joins.RefusedCount
	}
	return refusedCount
}

// SumUsage returns what the players have done on pop since CollectReports.
func (a *Audience) SumUsage(pop topology.PopID) Usage {
	var sum Usage
	for _, user := range a.pathsByPop[pop] {
		sum.add(user.partition.usages[user.path])
	}
	return sum
}
