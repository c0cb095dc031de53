package status

import (
	"slices"
	"strings"
	"time"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/protocol/nodestatus"
)

const (
	// maxComparisonCount is the number of periods that a monitor keeps.
	maxComparisonCount = 20
	// minReportingShare is the share of a group that must report a bitrate for its mean to be compared. The kind of player decides
	// who reports one, so those who do are no random sample.
	minReportingShare = 0.5
)

// Comparison sets the steered sessions against the rest, over a period with one mode and canary share.
type Comparison struct {
	Mode        config.Mode `json:"mode"`
	CanaryShare float64     `json:"canary_share"`
	Since       time.Time   `json:"since"`
	Until       time.Time   `json:"until"`
	ChangeRank  int64       `json:"change_rank,omitempty" doc:"Is higher after each change of mode or share."`
	// IsFinished distinguishes a change of mode from a restart of the ledger, after which the period continues.
	IsFinished bool    `json:"is_finished"`
	Steered    Outcome `json:"steered"`
	Unsteered  Outcome `json:"unsteered"`
}

// Outcome describes a group of viewers over a period.
type Outcome struct {
	MeanViewerCount      float64 `json:"mean_viewer_count,omitempty"`
	ViewerHours          float64 `json:"viewer_hours" doc:"The sample size of stall_ratio."`
	StallRatio           float64 `json:"stall_ratio"`
	BitrateViewerHours   float64 `json:"bitrate_viewer_hours,omitempty" doc:"The part of viewer_hours with a reported bitrate, which is the sample size of the figures below."`
	MeanBitrateKbps      float64 `json:"mean_bitrate_kbps,omitempty" doc:"Absent if the sample is under half of the playing time."`
	DollarsPerViewerHour float64 `json:"dollars_per_viewer_hour,omitempty" doc:"Absent without mean_bitrate_kbps."`
}

// extend adds a period of length elapsed with audience.
func (o *Outcome) extend(audience Audience, elapsed time.Duration) {
	addedHours := float64(audience.ViewerCount) * elapsed.Hours()
	addedBitrateHours := float64(audience.BitrateViewerCount) * elapsed.Hours()
	updateMean := func(mean, weight, added, addedWeight float64) float64 {
		return mean + (added-mean)*numeric.DivideOrZero(addedWeight, weight+addedWeight)
	}
	addedCost := numeric.DivideOrZero(audience.DollarsPerHour, float64(audience.ViewerCount))
	*o = Outcome{
		ViewerHours:          o.ViewerHours + addedHours,
		StallRatio:           updateMean(o.StallRatio, o.ViewerHours, audience.StallRatio, addedHours),
		BitrateViewerHours:   o.BitrateViewerHours + addedBitrateHours,
		MeanBitrateKbps:      updateMean(o.MeanBitrateKbps, o.BitrateViewerHours, audience.MeanBitrateKbps, addedBitrateHours),
		DollarsPerViewerHour: updateMean(o.DollarsPerViewerHour, o.BitrateViewerHours, addedCost, addedBitrateHours),
	}
}

// buildView returns c with its mean audiences, and without the means that too small a part of a group's viewers reported.
func (c Comparison) buildView() Comparison {
	for _, o := range []*Outcome{&c.Steered, &c.Unsteered} {
		o.MeanViewerCount = numeric.DivideOrZero(o.ViewerHours, c.Until.Sub(c.Since).Hours())
		if o.BitrateViewerHours > 0 && o.BitrateViewerHours < minReportingShare*o.ViewerHours*(1-o.StallRatio) {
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
	present := Comparison{Mode: cluster.Mode, CanaryShare: cluster.CanaryShare, ChangeRank: changeRank, Since: cluster.Time, Until: cluster.Time}
	// A ledger that has just started may not have the newest settings, but then it has no audience either.
	hasAudience := cluster.Audience.Coverage.IsCurrent()
	for index := range m.comparisons {
		if period := &m.comparisons[index]; hasAudience && !period.isContinuedBy(present) {
			period.IsFinished = true
		}
	}
	isCurrent := func(period Comparison) bool { return !period.IsFinished && period.isContinuedBy(present) }
	if cluster.Mode != config.ModeActive && !slices.ContainsFunc(m.comparisons, isCurrent) {
		m.MergeComparisons([]Comparison{present})
	}
	for index := range m.comparisons {
		period := &m.comparisons[index]
		if isCurrent(*period) {
			elapsed := min(max(cluster.Time.Sub(period.Until), 0), nodestatus.MaxAge.Duration())
			period.Steered.extend(NewAudience(&totals.steered), elapsed)
			period.Unsteered.extend(NewAudience(&totals.unsteered), elapsed)
			if hasAudience {
				period.Until = cluster.Time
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
