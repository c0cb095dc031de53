package status

import (
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/runtime/clock"
)

// retention is how long a monitor keeps samples, resolved findings and a PoP's peak capacity.
const retention = 15 * clock.Minute

// Sample is one point of the timeline. A figure that was not current then is nil.
type Sample struct {
	TimeMs          int64    `json:"time_ms"`
	IsPartial       bool     `json:"is_partial,omitempty" doc:"An edge did not report."`
	ViewerCount     *int64   `json:"viewer_count,omitempty"`
	StallRatio      *float32 `json:"stall_ratio,omitempty"`
	MeanBitrateKbps *float32 `json:"mean_bitrate_kbps,omitempty"`
	MovesPerSecond  *float32 `json:"moves_per_second,omitempty"`
	SpentDollars    *float32 `json:"spent_dollars,omitempty"`
}

func newSample(cluster *Cluster) Sample {
	sample := Sample{TimeMs: cluster.Time.UnixMilli(), IsPartial: cluster.IsPartial}
	if audience := cluster.Audience; audience.Coverage.IsCurrent() {
		sample.ViewerCount = new(audience.ViewerCount)
		sample.StallRatio = new(float32(audience.StallRatio))
		if audience.MeanBitrateKbps > 0 {
			sample.MeanBitrateKbps = new(float32(audience.MeanBitrateKbps))
		}
		sample.MovesPerSecond = new(float32(cluster.MovesPerSecond))
	}
	if cluster.Budget.Coverage.IsCurrent() {
		sample.SpentDollars = new(float32(cluster.Budget.SpentDollars))
	}
	return sample
}

// Monitor adds what needs memory to a series of snapshots: the timeline, the start and end of findings, and the
// canary comparison. The zero value is ready to use. It is not safe for concurrent use.
type Monitor struct {
	timeline []Sample
	// headcounts are those of the last view.
	headcounts *headcounts
	refusals   refusalCounter
	findings   []Finding
	links      linkTracker
	starts     startHistory
	drops      map[string]dropDetector
	// lateAudiences is keyed by the index of the provider.
	lateAudiences map[int]LateAudience
	lostPeaks     []*message.CapacityPeak

	popTrends, regionTrends trends
	congestion              congestionDetector
	// comparisons is sorted by start, newest first.
	comparisons []Comparison
}

// Observe returns the view for snapshot. Call it about once per nodestatus.Interval.
func (m *Monitor) Observe(snapshot *Snapshot) *Cluster {
	totals := snapshot.sumEdges()
	if last := m.headcounts; last != nil && totals.hasOverdueEdge && totals.all.ViewerCount > last.all.ViewerCount && snapshot.Now-last.countedAt < nodestatus.MaxAge {
		// The overdue edge may have died. Its peers then count its viewers too.
		totals.headcounts = last
	}
	m.headcounts = totals.headcounts
	cluster := snapshot.buildCluster(totals)
	m.refusals.removeRepeats(cluster, totals.joiners.sessions)
	m.updateComparisons(totals, cluster, findSteeringRank(snapshot.Settings))
	if m.starts == nil {
		m.starts = startHistory{}
		m.drops = map[string]dropDetector{}
		m.lateAudiences = map[int]LateAudience{}
		m.popTrends = trends{}
		m.regionTrends = trends{}
	}
	m.updateLateAudiences(snapshot, cluster)
	m.updateFindings(cluster, m.diagnose(snapshot, cluster))
	cluster.Contracts = snapshot.buildContracts(cluster)
	m.timeline = append(m.timeline[max(0, len(m.timeline)+1-int(retention/nodestatus.Interval)):], newSample(cluster))
	return cluster
}

// GetTimeline returns the retained samples, oldest first. Later calls of Observe do not change the result.
func (m *Monitor) GetTimeline() []Sample { return m.timeline }
