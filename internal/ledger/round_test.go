package ledger

import (
	"fmt"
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
	for index, edge := range t.ListNodes(config.RoleEdge) {
		a := state.accounts.open(accountKey{edge, 1}, now)
		rate := int64(t.LowestPrice.RateAt(4000 * int64(100_000+index)))
		request := &message.AllowanceRequest{
			Incarnation: 1, SentAtMs: int64(now), Version: a.version, SettingsVersion: 1, DemandRates: []int64{rate, rate * 3 / 4, rate * 2 / 3, rate / 8},
			ChargedRate: rate, Commitment: spending.NewConstant(money.Rate(rate)).SwitchAt(now+10*clock.Second, spending.NewConstant(money.Rate(rate/8))).Encode(),
		}
		for _, pop := range t.Regions[t.FindNode(a.edge).RegionIDs[0]].Pops {
			request.Pops = append(request.Pops, uint32(pop))
			request.ChargedMicros = append(request.ChargedMicros, seconds*5000)
			request.UsedKbps = append(request.UsedKbps, 2e7)
			request.SilentRates = append(request.SilentRates, 0)
			request.ExpiredRates = append(request.ExpiredRates, 0)
		}
		leader.recordRequest(a.accountKey, request)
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
