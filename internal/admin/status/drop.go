package status

import (
	"fmt"
	"time"

	"kiwara.example/steer/internal/base/numeric"
)

// A player that reaches no edge looks like one that has left, and a PoP's load varies too much to tell them apart. So viewers who fall
// silent together count as missing, with no cause.
const (
	kindAudienceDropped FindingKind = "audience_dropped"
	// A drop is the loss of minDroppedShare of a region's viewers, and of minUnmeasuredCount, within dropSeconds.
	minDroppedShare = 0.2
	dropSeconds     = 10
	// It ends after maxDropDuration, or once under minMissingShare are missing.
	minMissingShare = 0.1
	maxDropDuration = 10 * time.Minute
)

// dropDetector follows the audience of one region.
type dropDetector struct {
	// recent has the views of the last dropSeconds, oldest first. It stands still during a drop.
	recent    []viewerCounts
	droppedAt time.Time
}

// viewerCounts is the audience of a region, and of its PoPs by index.
type viewerCounts struct {
	region int64
	byPop  map[int]int64
}

// update adds one second, and returns the share of r.recent[0] that is missing.
func (r *dropDetector) update(now time.Time, counts viewerCounts) (missingShare float64) {
	if len(r.recent) > 0 {
		missingCount := r.recent[0].region - counts.region
		missingShare = numeric.DivideOrZero(missingCount, r.recent[0].region)
		if r.droppedAt.IsZero() && missingShare >= minDroppedShare && missingCount >= minUnmeasuredCount {
			r.droppedAt = now
		}
	}
	if !r.droppedAt.IsZero() {
		if missingShare >= minMissingShare && now.Sub(r.droppedAt) < maxDropDuration {
			return missingShare
		}
		*r = dropDetector{}
	}
	r.recent = append(r.recent[max(0, len(r.recent)+1-dropSeconds):], counts)
	return 0
}

// checkDrops reports the regions whose audience has dropped, and sets the MissingCount of them and their PoPs.
func (d *diagnosis) checkDrops(detectors map[string]dropDetector) {
	var members []Member
	var labels []string
	for index := range d.cluster.Regions {
		region := &d.cluster.Regions[index]
		detector := detectors[region.Name]
		if region.Coverage.State != CoverageLive {
			if detector.droppedAt.IsZero() {
				delete(detectors, region.Name)
			}
			continue
		}
		counts := viewerCounts{region.ViewerCount, map[int]int64{}}
		for id := range d.cluster.Pops {
			if pop := &d.cluster.Pops[id]; pop.Region == region.Name {
				counts.byPop[id] = pop.ViewerCount
				// Without a gate, an edge sees a passive player only just after its join, or while its log is prompt.
				if d.Settings.Topology.Pops[id].Gate == "" {
					counts.byPop[id] -= pop.PassiveCount
					counts.region = max(0, counts.region-pop.PassiveCount)
				}
			}
		}
		if share := detector.update(d.cluster.Time, counts); share > 0 {
			before := detector.recent[0]
			region.MissingCount = before.region - counts.region
			d.cluster.Audience.MissingCount += region.MissingCount
			for id, viewerCount := range before.byPop {
				d.cluster.Pops[id].MissingCount = int64(share * float64(viewerCount))
				d.cluster.Pops[id].missingShare = share
			}
			members = append(members, Member{Name: region.Name, Region: region.Name, Since: detector.droppedAt})
			labels = append(labels, fmt.Sprintf("%d of %d in %s", region.MissingCount, before.region, region.Name))
		}
		detectors[region.Name] = detector
	}
	d.addWithLabels(float64(d.cluster.Audience.MissingCount), Notice, kindAudienceDropped, "",
		"Viewers stopped reporting within seconds, and it is unknown whether they left or reach no edge", members, labels)
}
