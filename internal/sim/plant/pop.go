package plant

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/history"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/sim/report"
	"kiwara.example/steer/internal/telemetry"
	"kiwara.example/steer/internal/topology"
)

// targetUtilization is the share of its capacity up to which a PoP advertises headroom.
const targetUtilization = 0.95

// Pop is a simulated PoP: its meter, its reports and its records in the history. Times are scenario times.
type Pop struct {
	world *World
	id    topology.PopID
	sink  history.Sink

	viewerCount, kbpsSum int64
	// secondBytes is the open second's, lastSecondBytes the last closed second's, and meteredBytes their sum so far.
	secondBytes, lastSecondBytes, meteredBytes int64
	billed                                     money.Micros
	// reportedAt is the Unix time of the last report.
	reportedAt clock.Millis
}

// NewPop returns the PoP id of world, which appends its records to sink.
func NewPop(world *World, id topology.PopID, sink history.Sink) *Pop {
	return &Pop{world: world, id: id, sink: sink}
}

// RecordUsage meters the bytes of usage and counts its arrivals at stepTime. The viewers of usage replace the PoP's.
func (p *Pop) RecordUsage(stepTime clock.Millis, usage Usage) {
	p.secondBytes += usage.Bytes
	p.viewerCount, p.kbpsSum = usage.ViewerCount, usage.KbpsSum
	if usage.ArrivalCount > 0 {
		p.sink.Append(history.Record{Type: history.TypeArrivals, Pop: p.world.Pops[p.id].Name, TimeMs: int64(stepTime), Count: usage.ArrivalCount})
	}
}

// CloseSecond bills the bytes since the previous call to the given scenario second.
func (p *Pop) CloseSecond(second int, tally *report.Tally) {
	pop := &p.world.Topology.Pops[p.id]
	p.meteredBytes += p.secondBytes
	delivery := report.Delivery{Bytes: p.secondBytes, Micros: pop.Price.CostOf(p.meteredBytes) - p.billed}
	if pop.Premium {
		delivery.PremiumBytes = p.secondBytes
	}
	tally.AddDelivery(second, delivery)
	p.billed += delivery.Micros
	p.lastSecondBytes, p.secondBytes = p.secondBytes, 0
	if delivery.Micros > 0 {
		p.sink.Append(history.Record{Type: history.TypeBill, Pop: pop.Name, TimeMs: int64(second) * int64(clock.Second), Micros: int64(delivery.Micros)})
	}
}

// BuildReport returns the PoP's report at the whole second at, and records its advert. It returns false if the PoP
// is down. Up to time 0, the load is the sum of the viewers' bitrates and nothing is metered.
func (p *Pop) BuildReport(at clock.Millis) (telemetry.PopReport, bool) {
	state := p.world.Pops[p.id].ComputeState(at.Duration())
	if state.Down {
		return telemetry.PopReport{}, false
	}
	loadKbps := p.lastSecondBytes * 8 / int64(clock.Second)
	if at <= 0 {
		loadKbps = p.kbpsSum
	}
	t := &p.world.Scenario.Topology
	meanKbps := float64(t.ReferenceKbps)
	if p.kbpsSum > 0 {
		meanKbps = float64(p.kbpsSum) / float64(p.viewerCount)
	}
	spareKbps := min(t.RampLimit*state.ReportedKbps, max(0, targetUtilization*state.ReportedKbps-float64(loadKbps)))
	headroom, unixTime := int64(spareKbps/meanKbps), p.world.Topology.Windows.Origin+at
	p.sink.Append(history.Record{Type: history.TypeAdvert, Pop: p.world.Pops[p.id].Name, TimeMs: int64(at), Headroom: headroom})
	previousAt := p.reportedAt
	p.reportedAt = unixTime
	return telemetry.PopReport{
		Pop: p.id, At: unixTime, PreviousAt: previousAt, CapacityKbps: int64(state.ReportedKbps), LoadKbps: loadKbps, Headroom: headroom,
		CumulativeBytes: p.meteredBytes, MeterEpoch: 1, MeteredAt: unixTime,
	}, true
}
