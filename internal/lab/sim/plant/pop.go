package plant

import (
	"math"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

// requestsPerSegment is the requests that a PoP bills for each attempt at a segment: video, audio, and the playlist of each.
const requestsPerSegment = 4

// Usage is what players did on one PoP in one step.
type Usage struct {
	Bytes, RequestCount int64
	// Arrivals are those of this step in the ideal world. With conditions they are 10 s old, so that their bitrate is known.
	Arrivals []Arrivals
	// ViewerCount and KbpsSum describe the viewers that are on the PoP.
	ViewerCount, KbpsSum int64
}

func (u *Usage) add(other Usage) {
	u.Bytes += other.Bytes
	u.RequestCount += other.RequestCount
	u.ViewerCount += other.ViewerCount
	u.KbpsSum += other.KbpsSum
	for _, arrivals := range other.Arrivals {
		u.addArrivals(arrivals)
	}
}

func (u *Usage) addArrivals(added Arrivals) {
	for index := range u.Arrivals {
		if existing := &u.Arrivals[index]; existing.At == added.At && existing.IsUndirected == added.IsUndirected {
			existing.Count += added.Count
			existing.Kbps += added.Kbps
			return
		}
	}
	u.Arrivals = append(u.Arrivals, added)
}

// Pop is a simulated PoP: its meter, its reports and its records in the history. Times are scenario times.
type Pop struct {
	world *World
	id    topology.PopID
	sink  history.Sink

	viewerCount, kbpsSum int64
	// sentBytes is the total so far, closedBytes that of the closed seconds, and lastSecondBytes that of the last of them.
	sentBytes, closedBytes, lastSecondBytes int64
	requestCount                            int64
	billed                                  money.Micros
	reporter                                popReporter
	offers                                  offerSchedule
}

// NewPop returns the PoP id of world, which appends its records to sink.
func NewPop(world *World, id topology.PopID, sink history.Sink) *Pop {
	return &Pop{world: world, id: id, sink: sink, reporter: newPopReporter(world, id)}
}

// RecordUsage meters the bytes of usage and records its arrivals. The viewers of usage replace the PoP's.
func (p *Pop) RecordUsage(usage Usage) {
	p.sentBytes += usage.Bytes
	p.requestCount += usage.RequestCount
	p.viewerCount = usage.ViewerCount
	p.kbpsSum = usage.KbpsSum
	for _, arrivals := range usage.Arrivals {
		record := history.Record{
			Type: history.TypeArrivals, Pop: p.world.Pops[p.id].Name, TimeMs: int64(arrivals.At), Count: arrivals.Count, Kbps: arrivals.Kbps,
		}
		if arrivals.IsUndirected {
			record.Type = history.TypeUndirectedArrivals
		}
		p.sink.Append(record)
	}
}

// addOverhead returns the bytes that are billed for sentBytes.
func (p *Pop) addOverhead(sentBytes int64) int64 {
	return sentBytes + int64(math.Round(float64(sentBytes)*p.world.conditions.OverheadRatio))
}

// CloseSecond bills the bytes since the previous call to the given scenario second.
func (p *Pop) CloseSecond(second int, tally *report.Tally) {
	pop := &p.world.Topology.Pops[p.id]
	p.lastSecondBytes = p.sentBytes - p.closedBytes
	p.closedBytes = p.sentBytes
	delivery := report.Delivery{Bytes: p.lastSecondBytes, Micros: pop.Price.CostOf(p.addOverhead(p.sentBytes)) + pop.RequestPrice.CostOf(p.requestCount) - p.billed}
	if pop.Premium {
		delivery.PremiumBytes = delivery.Bytes
	}
	tally.AddDelivery(second, delivery)
	p.billed += delivery.Micros
	if delivery.Micros > 0 {
		p.sink.Append(history.Record{Type: history.TypeBill, Pop: pop.Name, TimeMs: int64(second) * int64(clock.Second), Micros: int64(delivery.Micros)})
	}
}
