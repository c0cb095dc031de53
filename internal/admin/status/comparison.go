package status

import (
	"slices"
	"strings"
	"time"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
)

// maxComparisonCount is the number of periods that a monitor keeps.
const maxComparisonCount = 20

// Comparison sets the steered sessions against the rest, over a period with one mode and canary share.
type Comparison struct {
	Mode        config.Mode `json:"mode"`
	CanaryShare float64     `json:"canary_share"`
	Since       time.Time   `json:"since"`
	Until       time.Time   `json:"until"`
	ChangeRank  int64       `json:"change_rank,omitempty" doc:"Is higher after each change of mode or share."`
	// IsFinished distinguishes a change of mode from a restart of the ledger, after which the period continues.
	IsFinished   bool     `json:"is_finished"`
	Steered      Outcome  `json:"steered"`
	Unsteered    Outcome  `json:"unsteered"`
	Figures      []Figure `json:"figures,omitempty" doc:"Absent in a period of an earlier release."`
	EdgeCoverage float64  `json:"edge_coverage,omitempty" doc:"The mean share of the edges that reported during the period."`
	// Sums is never modified. A finished period and a view have none.
	Sums *ComparisonSums `json:"sums,omitempty" hidden:"true"`
}

// ComparisonSums is what the figures of a Comparison are computed from.
type ComparisonSums struct {
	Steered   experience.Arm `json:"steered"`
	Unsteered experience.Arm `json:"unsteered"`
	// ObservedSeconds sums the share of the edges that reported in each second.
	ObservedSeconds float64 `json:"observed_seconds"`
}

// Outcome describes a group of viewers over a period.
type Outcome struct {
	MeanViewerCount      float64 `json:"mean_viewer_count,omitempty"`
	ViewerHours          float64 `json:"viewer_hours"`
	StallRatio           float64 `json:"stall_ratio" doc:"Of the players that report stalls. A wait to start counts from 2 s after the join."`
	BitrateViewerHours   float64 `json:"bitrate_viewer_hours,omitempty" doc:"The part of viewer_hours with a reported bitrate, on which the figures below rest."`
	MeanBitrateKbps      float64 `json:"mean_bitrate_kbps,omitempty" doc:"Absent if the sample is under half of the playing time."`
	DollarsPerViewerHour float64 `json:"dollars_per_viewer_hour,omitempty" doc:"Bitrate x price. Absent without mean_bitrate_kbps."`
}

func newOutcome(arm *experience.Arm) Outcome {
	totals := arm.SumGroups()
	secondsPerHour := time.Hour.Seconds()
	return Outcome{
		ViewerHours: totals[experience.ViewerSeconds] / secondsPerHour, BitrateViewerHours: totals[experience.BitrateSeconds] / secondsPerHour,
		StallRatio: stallFigure.computeValue(&totals), MeanBitrateKbps: bitrateFigure.computeValue(&totals), DollarsPerViewerHour: costFigure.computeValue(&totals),
	}
}

// extend adds the time until cluster.Time, as the edges' latest samples show it.
func (c *Comparison) extend(cluster *Cluster, samples []*message.ArmSamples) {
	seconds := min(max(cluster.Time.Sub(c.Until), 0), nodestatus.MaxAge.Duration()).Seconds()
	sums := *c.Sums
	for _, sample := range samples {
		// An edge with other settings divides its sessions differently.
		if sample.CanaryShare == c.CanaryShare {
			sums.Steered.AddSample(sample.Steered, seconds)
			sums.Unsteered.AddSample(sample.Unsteered, seconds)
		}
	}
	sums.ObservedSeconds += seconds * numeric.DivideOrZero(int64(cluster.Audience.Coverage.ReportingCount), int64(cluster.Audience.Coverage.SourceCount))
	c.Sums, c.Until = &sums, cluster.Time
	c.Steered, c.Unsteered = newOutcome(&sums.Steered), newOutcome(&sums.Unsteered)
	c.Figures = CompareArms(&sums.Steered, &sums.Unsteered)
	c.EdgeCoverage = min(1, numeric.DivideOrZero(sums.ObservedSeconds, c.Until.Sub(c.Since).Seconds()))
}

// buildView returns c with its mean audiences, and without the means that too small a part of a group's viewers reported.
func (c Comparison) buildView() Comparison {
	c.Sums = nil
	for _, o := range []*Outcome{&c.Steered, &c.Unsteered} {
		o.MeanViewerCount = numeric.DivideOrZero(o.ViewerHours, c.Until.Sub(c.Since).Hours())
		if o.BitrateViewerHours > 0 && o.BitrateViewerHours < minCoverage*o.ViewerHours*(1-o.StallRatio) {
			o.MeanBitrateKbps, o.DollarsPerViewerHour = 0, 0
		}
	}
	return c
}

func (c *Comparison) sumViewerHours() float64 { return c.Steered.ViewerHours + c.Unsteered.ViewerHours }

func (c *Comparison) isSamePeriod(other Comparison) bool {
	if other.Since.Before(c.Since) {
		return other.isSamePeriod(*c)
	}
	return c.isContinuedBy(other) && (!other.Since.After(c.Until) || !c.IsFinished && !other.IsFinished)
}

// isContinuedBy reports whether no change of mode or share lies between c and later.
func (c *Comparison) isContinuedBy(later Comparison) bool {
	return c.Mode == later.Mode && c.CanaryShare == later.CanaryShare && later.ChangeRank <= c.ChangeRank
}

// findSteeringRank returns the rank of the last change of mode or share, or 0 if current retains none.
func findSteeringRank(current *settings.Settings) (rank int64) {
	for _, change := range current.GetMessage().GetFieldChanges() {
		if strings.HasPrefix(change.Field, "steering.") {
			rank = max(rank, change.Rank)
		}
	}
	return rank
}

func (m *Monitor) updateComparisons(totals *audienceTotals, cluster *Cluster, changeRank int64) {
	present := Comparison{Mode: cluster.Mode, CanaryShare: cluster.CanaryShare, ChangeRank: changeRank, Since: cluster.Time, Until: cluster.Time, Sums: &ComparisonSums{}}
	// A ledger that has just started may not have the newest settings, but then it has no audience either.
	hasAudience := cluster.Audience.Coverage.IsCurrent()
	for index := range m.comparisons {
		if period := &m.comparisons[index]; hasAudience && !period.isContinuedBy(present) {
			period.IsFinished, period.Sums = true, nil
		}
	}
	isCurrent := func(period Comparison) bool { return !period.IsFinished && period.isContinuedBy(present) }
	if cluster.Mode != config.ModeActive && !slices.ContainsFunc(m.comparisons, isCurrent) {
		m.MergeComparisons([]Comparison{present})
	}
	for index := range m.comparisons {
		period := &m.comparisons[index]
		if isCurrent(*period) {
			if hasAudience {
				period.extend(cluster, totals.arms)
			}
			cluster.Comparison = new(period.buildView())
		} else if period.sumViewerHours() > 0 {
			cluster.EarlierComparisons = append(cluster.EarlierComparisons, period.buildView())
		}
	}
}

// ListComparisons returns a copy of the retained periods, newest first.
func (m *Monitor) ListComparisons() []Comparison { return slices.Clone(m.comparisons) }

// MergeComparisons adds the periods of a file or a peer. Of two records of one period, that with more viewer time stays.
func (m *Monitor) MergeComparisons(periods []Comparison) {
	for _, period := range periods {
		// A period of an earlier release has no sums to continue from.
		period.IsFinished = period.IsFinished || period.Sums == nil
		index := slices.IndexFunc(m.comparisons, period.isSamePeriod)
		if index < 0 {
			m.comparisons = append(m.comparisons, period)
		} else if period.sumViewerHours() > m.comparisons[index].sumViewerHours() {
			m.comparisons[index] = period
		}
	}
	slices.SortStableFunc(m.comparisons, func(a, b Comparison) int { return b.Since.Compare(a.Since) })
	m.comparisons = m.comparisons[:min(len(m.comparisons), maxComparisonCount)]
}
