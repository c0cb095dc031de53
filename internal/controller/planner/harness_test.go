package planner

import (
	"math"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// The cohorts of roletest.NewDeployment.
const (
	cableTV = iota
	cableMobile
	fiberTV
	fiberMobile
)

// audience is the viewers of one cohort on one PoP.
type audience struct {
	cohort            int
	pop               topology.PopID
	viewers, rateKbps float32
	errorShare        float32
}

// harness feeds one planner constant inputs, and commits its leases.
type harness struct {
	planner   Planner
	topology  *topology.Topology
	shard     topology.ShardID
	input     Input
	audiences []audience
	// selectedShare is the share of the sessions whose rates are no sample of their path.
	selectedShare float32
}

func newHarness(t testing.TB, deployment *config.Deployment, shard topology.ShardID) *harness {
	t.Helper()
	s := settings.NewInitial(deployment)
	created, err := New(s, shard)
	if err != nil {
		t.Fatal(err)
	}
	cohortCount := len(s.Topology.Shards[shard].Cohorts)
	h := &harness{planner: created, topology: s.Topology, shard: shard, input: Input{
		Now: roletest.Start, TargetKbps: 4000, BudgetConfirmed: true, Leases: make([]*message.Lease, cohortCount),
	}}
	for pop := range s.Topology.Pops {
		h.input.Shares = append(h.input.Shares, &message.CapacityShare{
			Pop: uint32(pop), CapacityKbps: 2e7, CapacityDeviation: 0.05, Headroom: 10_000, SizeFactor: 1,
		})
	}
	return h
}

// newSteadyHarness has 500 viewers of each cohort on each standard PoP.
func newSteadyHarness(t *testing.T, policyName string) *harness {
	t.Helper()
	deployment := roletest.NewDeployment()
	deployment.Policy.Name = policyName
	h := newHarness(t, deployment, 0)
	for cohort := range h.input.Leases {
		for _, pop := range []topology.PopID{roletest.AlphaPop, roletest.BravoPop} {
			h.audiences = append(h.audiences, audience{cohort, pop, 500, 15_000, 0})
		}
	}
	return h
}

// buildSummary also sets the audience of each share.
func (h *harness) buildSummary() *message.Summary {
	ladder := h.topology.GetMainChannel().Ladder
	pops := h.topology.Regions[h.topology.Shards[h.shard].Region].Pops
	summary := &message.Summary{
		OldestMs: int64(h.input.Now - 4*clock.Second), NewestMs: int64(h.input.Now),
		CohortReportCounts: make([]uint32, len(h.input.Leases)), ReachViewers: make([]float32, len(pops)*topology.GridSize),
	}
	for _, share := range h.input.Shares {
		if share != nil {
			share.Audience = &message.PopAudience{}
		}
	}
	for _, a := range h.audiences {
		rung := ladder.FindRung(uint32(0.8 * a.rateKbps))
		summary.CohortReportCounts[a.cohort] += uint32(2 * a.viewers)
		point, upperShare := topology.SplitOnGrid(float64(ladder[rung]))
		reach := summary.ReachViewers[slices.Index(pops, a.pop)*topology.GridSize+point:]
		reach[0] += a.viewers * float32(1-upperShare)
		reach[1] += a.viewers * float32(upperShare)
		if share := h.input.Shares[a.pop]; share != nil {
			share.Audience.ModuleCount += a.viewers / 2
			share.Audience.GatedCount += a.viewers / 2
		}
		// Every session usually downloads at 15,000 kbit/s, so its edge flags a tenth of that as slow.
		var slowShare float32
		if a.rateKbps <= 1500 {
			slowShare = 1
		}
		telemetry.AppendCell(summary, &telemetry.Cell{CohortIndex: a.cohort, Pop: a.pop, Totals: telemetry.Totals{
			Viewers: 1, ErrorViewers: a.errorShare, BitrateViewers: 1, BitrateKbps: float32(ladder[rung]),
			SlowViewers: slowShare, RateViewers: 1 - h.selectedShare, LogRate: (1 - h.selectedShare) * float32(math.Log(float64(a.rateKbps))),
		}}, a.viewers)
	}
	return summary
}

// plan runs planCount plans, one per second, and returns the last output and the number of leases issued.
func (h *harness) plan(planCount int) (output Output, issuedCount int) {
	for range planCount {
		h.input.Now += clock.Second
		h.input.Summary = h.buildSummary()
		output = h.planner.Plan(h.input)
		issuedCount += h.commit(output)
	}
	return output, issuedCount
}

func (h *harness) commit(output Output) (issuedCount int) {
	for index, next := range output.Leases {
		if next == nil {
			continue
		}
		for position, pop := range next.Pops {
			if h.topology.Pops[pop].Premium {
				next.PremiumWeight += next.Weights[position]
			}
		}
		h.input.Leases[index] = next
		issuedCount++
	}
	return issuedCount
}

func (h *harness) editAudiences(edit func(*audience)) {
	for index := range h.audiences {
		edit(&h.audiences[index])
	}
}

func (h *harness) getWeight(cohort int, pop topology.PopID) float64 {
	current := h.input.Leases[cohort]
	return float64(current.Weights[slices.Index(current.Pops, uint32(pop))]) / lease.TotalWeight
}

func (h *harness) getDepartureRate(cohort int, pop topology.PopID) float64 {
	current := h.input.Leases[cohort]
	if len(current.Hints.DeparturePpm) == 0 {
		return 0
	}
	return float64(current.Hints.DeparturePpm[slices.Index(current.Pops, uint32(pop))]) / 1e6
}
