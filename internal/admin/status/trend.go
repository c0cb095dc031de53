package status

import (
	"cmp"
	"time"

	"kiwara.example/steer/internal/base/numeric"
)

const (
	// The gains are the weights of one second in the moving averages.
	audienceGain = 0.05
	requestGain  = 0.25
	// An audience surges while it exceeds surgeRatio times its average, by more than minActiveViewers.
	surgeRatio = 1.5
	// elevatedFailingShare is the share of failing requests whose start and end are those of a partial failure.
	elevatedFailingShare = 0.015
	// An estimate falls while each is under fallingRatio of the previous one.
	fallingRatio = 0.99
	// firstReportDelay is the time in which a pop-agent that was paused or is new gets a report of each PoP.
	firstReportDelay = 3 * time.Second
)

// trend holds the moving averages of one PoP or region.
type trend struct {
	// workingAt is the last time at which the PoP was not failing, or that of the first view.
	workingAt   time.Time
	viewerCount float64
	hasAudience bool
	// isSurging is set while many viewers are new. They all fill their buffers at once, on cold connections, so their
	// measurements are no evidence of a fault.
	isSurging bool
	// failingCount and progressCount are per second.
	failingCount, progressCount float64
	elevatedSince               time.Time
	estimatedKbps               int64
	fallingSince                time.Time
	// unknownAt is the last time at which no pop-agent reported on the PoP, or another process began to.
	unknownAt, agentStartedAt time.Time
	// reportTimeout is how long a new pop-agent may lack a report of the PoP, or 0 if the PoP has never reported.
	reportTimeout time.Duration
	// unprovenAt is the last time at which the estimate was critically low, or steering did not test it.
	unprovenAt time.Time
	// suspectedSince and suspectedAt are the start and the last second of a measured fault, and suspectedViewerCount its sample size.
	suspectedSince, suspectedAt time.Time
	suspectedViewerCount        float64
}

// trends is keyed by name.
type trends map[string]trend

func (t *trend) recordAudience(audience Audience) {
	t.isSurging = false
	if audience.Coverage.State != CoverageLive {
		return
	}
	viewerCount := float64(audience.ViewerCount)
	if !t.hasAudience {
		t.viewerCount = viewerCount
		t.hasAudience = true
	}
	t.viewerCount += audienceGain * (viewerCount - t.viewerCount)
	t.isSurging = viewerCount > surgeRatio*t.viewerCount+minActiveViewers
}

// recordHealth keeps the health of pop unknown until its pop-agent can have received a report.
func (t *trend) recordHealth(now time.Time, pop *Pop) {
	if pop.Health == PopUnknown || !pop.agentStartedAt.Equal(t.agentStartedAt) {
		t.unknownAt = now
	}
	t.agentStartedAt = pop.agentStartedAt
	if pop.Health == PopHealthy {
		t.reportTimeout = max(firstReportDelay, pop.reportValidity)
	} else if now.Sub(t.unknownAt) < t.reportTimeout || !pop.ReportedAt.IsZero() && now.Sub(t.unknownAt) < firstReportDelay {
		pop.Health = PopUnknown
	}
}

func (t *trend) recordRequests(now time.Time, pop *Pop) {
	t.failingCount += requestGain * (pop.failingCount - t.failingCount)
	t.progressCount += requestGain * (pop.progressCount - t.progressCount)
	if !pop.IsFailing || t.workingAt.IsZero() {
		t.workingAt = now
	}
	t.elevatedSince = cmp.Or(t.elevatedSince, now)
	if t.computeFailingShare() < elevatedFailingShare || t.failingCount < minFailingPerSecond/8 {
		t.elevatedSince = time.Time{}
	}
}

func (t *trend) recordEstimate(now time.Time, kbps int64) {
	if float64(kbps) >= fallingRatio*float64(t.estimatedKbps) {
		t.fallingSince = now
	}
	t.estimatedKbps = kbps
}

func (t *trend) computeFailingShare() float64 {
	return numeric.DivideOrZero(t.failingCount, t.failingCount+t.progressCount)
}

func (m *Monitor) updateTrends(cluster *Cluster) {
	for _, region := range cluster.Regions {
		current := m.regionTrends[region.Name]
		current.recordAudience(region.Audience)
		m.regionTrends[region.Name] = current
	}
	for index := range cluster.Pops {
		pop := &cluster.Pops[index]
		current := m.popTrends[pop.Name]
		current.recordAudience(pop.Audience)
		current.isSurging = current.isSurging || m.regionTrends[pop.Region].isSurging
		current.recordHealth(cluster.Time, pop)
		current.recordRequests(cluster.Time, pop)
		current.recordEstimate(cluster.Time, pop.EstimatedCapacityKbps)
		if !isEstimateIntact(cluster, pop) {
			current.unprovenAt = cluster.Time
		}
		m.popTrends[pop.Name] = current
	}
}
