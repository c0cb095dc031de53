package ledger

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/replica"
)

// newLargeDeployment returns 300 regions with 2,100 PoPs, 600 edges and 600 shards.
func newLargeDeployment() *config.Deployment {
	const regionCount = 300
	d := roletest.NewDeployment()
	d.Budget.CapDollars = 250_000
	d.Regions = nil
	d.Pops = nil
	d.Nodes = d.Nodes[2:]
	agents := d.Nodes[len(d.Nodes)-2:]
	agents[0].Pops = nil
	agents[1].Pops = nil
	getName := func(region int) string { return fmt.Sprint("r", region%regionCount) }
	var edges []config.Node
	for region := range regionCount {
		d.Regions = append(d.Regions, config.Region{Name: getName(region), Neighbors: []string{getName(region + 1), getName(region + regionCount - 1)}, ShardCount: 2})
		for index := range 7 {
			d.Pops = append(d.Pops, config.Pop{Name: fmt.Sprint("pop-", len(d.Pops)), Provider: d.Providers[index/3].Name, Region: getName(region)})
			agents[index%2].Pops = append(agents[index%2].Pops, d.Pops[len(d.Pops)-1].Name)
		}
		for range 2 {
			edges = append(edges, config.Node{Name: fmt.Sprint("edge-", len(edges)), Role: config.RoleEdge, Regions: []string{getName(region)}})
		}
	}
	d.Nodes = append(d.Nodes, edges...)
	return d
}

func applyRecord(b *testing.B, state *State, record *message.LedgerRecord) (byteCount int) {
	data, err := proto.Marshal(record)
	require.NoError(b, err)
	state.Apply(replica.Entry{Data: data})
	return len(data)
}

// BenchmarkRound measures one second of a leader's work for 60 million viewers, without Raft and the network. One
// provider of three is silent.
func BenchmarkRound(b *testing.B) {
	state := NewState()
	now := roletest.Start
	first, err := settings.NewInitial(newLargeDeployment()).BuildFirstVersion(now)
	require.NoError(b, err)
	applyRecord(b, state, &message.LedgerRecord{Change: &message.LedgerRecord_Settings{Settings: first}})
	leader := newLeadership(state, 1, now)
	logBytes := 0
	for b.Loop() {
		now += clock.Second
		recordInputs(leader, state, now)
		round, err := leader.buildRound(state, now, findCheckpoint(state.model.Topology.Windows, now))
		require.NoError(b, err)
		logBytes += applyRecord(b, state, &message.LedgerRecord{Change: &message.LedgerRecord_Round{Round: round}})
	}
	b.ReportMetric(float64(logBytes)/float64(b.N), "log-bytes/op")
	b.ReportMetric(float64(len(state.Snapshot())), "snapshot-bytes")
}

func recordInputs(leader *leadership, state *State, now clock.Millis) {
	t := state.model.Topology
	seconds := int64((now - roletest.Start) / clock.Second)
	versions := make([]int64, len(t.Shards))
	for _, a := range state.accounts {
		versions[a.Shard] = a.Slice.Version
	}
	for _, region := range t.Regions {
		for _, shard := range region.Shards {
			viewerCount := 100_000 + int64(shard)
			rate := t.LowestPrice.RateAt(4000 * viewerCount)
			sold := spending.NewConstant(rate).SwitchAt(now+75*clock.Second, spending.NewConstant(rate*2/3)).EndAt(now + 140*clock.Second).Encode()
			audience := &message.Audience{
				ViewerCount: viewerCount, EdgeCount: 1, FloorRate: int64(rate / 8), RequestedRate: int64(rate), PaidRate: int64(rate), SteadyRate: int64(rate),
			}
			for _, pop := range slices.Sorted(slices.Values(region.Pops)) {
				popRate := int64(rate) / int64(len(region.Pops))
				audience.Pops = append(audience.Pops, &message.PopUse{Pop: uint32(pop), UsedKbps: 2e7, SoldRate: popRate, FloorRate: popRate / 8})
			}
			leader.recordRequest("controller-1", &message.SliceRequest{
				Shard: uint32(shard), OpenedAtMs: int64(roletest.Start), SentAtMs: int64(now), Version: versions[shard], Allocated: sold, Needed: sold,
				Audience: audience,
			})
		}
	}
	for id, pop := range t.Pops {
		if pop.Provider != 0 {
			leader.meter.recordReading(&message.MeterReading{Pop: uint32(id), MeteredAtMs: int64(now), CumulativeBytes: seconds * 5e9})
		}
	}
	for shard := range t.Shards {
		leader.pacer.RecordBid(now, topology.NodeID("controller-1"), &message.SpendBid{
			Shard: uint32(shard), OldestMs: int64(now), TargetsKbps: []float64{365, 2000, 7800}, SpendKbps: []float64{4e7, 2e8, 8e8},
		})
	}
}

// The first shard to return from an outage reports 10 seats that its edges bought from another, whose account still has them.
func TestSeatsOfAnUnreachableAccountAreCommittedOnce(t *testing.T) {
	const seat, audienceRate, movedRate = money.Rate(1e9), 4e9, 10e9
	open := accounts{{liability: spending.NoSpend, seatRate: 50 * seat}, {liability: spending.NoSpend, seatRate: movedRate}}
	budget := windowBudget{until: 30 * clock.Second}
	budget.limit = budget.computeCommitted(open[:1].listTotals(audienceRate))
	s := settlement{budgets: []windowBudget{budget}, audienceRate: audienceRate, unreachableSeatRate: open[0].seatRate}
	s.commitAudience(open, audienceRate-movedRate, audienceRate)
	if share := budget.computeCommitted(s.commitments) / budget.limit; share < 0.999 || share > 1.001 {
		t.Errorf("%.3f of the cap is committed, expected 1", share)
	}
	if s.overheadRate != movedRate {
		t.Errorf("the overhead's rate is %d, expected the %d of the seats that count twice", s.overheadRate, money.Rate(movedRate))
	}
}
