package capacity

import "kiwara.example/steer/internal/topology"

// minBidWeight lets the curve of a shard with no viewers on the PoP describe the viewers that it would send.
const minBidWeight = 1e-3

// demand is the sum of the shards' bids.
type demand struct {
	ladder topology.Ladder
	// meanKbps is the mean bitrate with the ceiling at each rung. It is empty if there is no bid.
	meanKbps                                  []float64
	viewerCount, admissionCount, standbyCount float64
	arrivalsPerSecond                         float64
	reserveCount, budgetCeilingKbps           float64
}

func (d *demand) merge(ladder topology.Ladder, bids []shardBid) {
	*d = demand{ladder: ladder, meanKbps: d.meanKbps[:0]}
	if len(bids) == 0 {
		return
	}
	d.meanKbps = append(d.meanKbps, make([]float64, len(ladder))...)
	var totalWeight float64
	for _, bid := range bids {
		weight := float64(bid.ViewerCount) + minBidWeight
		totalWeight += weight
		for rung, kbps := range bid.MeanKbps {
			d.meanKbps[rung] += weight * float64(kbps)
		}
		d.budgetCeilingKbps += weight * float64(bid.BudgetCeilingKbps)
		d.viewerCount += float64(bid.ViewerCount)
		d.arrivalsPerSecond += float64(bid.ArrivalsPerSecond)
		d.admissionCount += float64(bid.AdmissionCount)
		d.reserveCount += float64(bid.ReserveCount)
		d.standbyCount += float64(bid.StandbyCount)
	}
	d.budgetCeilingKbps /= totalWeight
	for rung := range d.meanKbps {
		d.meanKbps[rung] /= totalWeight
	}
}

func (d *demand) hasBids() bool { return len(d.meanKbps) > 0 }

// findLevel returns the ceiling at which the mean bitrate is targetKbps, or 0 if it is lower at every ceiling. A
// result below the ladder shows by how much the lowest rung exceeds the target. Without bids it returns targetKbps.
func (d *demand) findLevel(targetKbps float64) float64 {
	if !d.hasBids() || targetKbps <= d.meanKbps[0] {
		return max(targetKbps, 1)
	}
	for rung := 1; rung < len(d.ladder); rung++ {
		if low, high := d.meanKbps[rung-1], d.meanKbps[rung]; targetKbps < high {
			return float64(d.ladder[rung-1]) + float64(d.ladder[rung]-d.ladder[rung-1])*(targetKbps-low)/(high-low)
		}
	}
	return 0
}
