package status

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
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
	IsFinished bool    `json:"is_finished"`
	Steered    Outcome `json:"steered"`
	Unsteered  Outcome `json:"unsteered"`
}

// Outcome describes a group of viewers over a period.
type Outcome struct {
	ViewerHours          float64 `json:"viewer_hours"`
	StallRatio           float64 `json:"stall_ratio"`
	MeanBitrateKbps      float64 `json:"mean_bitrate_kbps,omitempty"`
	DollarsPerViewerHour float64 `json:"dollars_per_viewer_hour,omitempty"`
}

// extend adds a period of length elapsed with audience.
func (o *Outcome) extend(audience Audience, elapsed time.Duration) {
	addedHours := float64(audience.ViewerCount) * elapsed.Hours()
	playingHours := o.ViewerHours * (1 - o.StallRatio)
	addedPlayingHours := addedHours * (1 - audience.StallRatio)
	totalHours := o.ViewerHours + addedHours
	// A period without bitrates takes the figures of the other.
	meanKbps, addedKbps := cmp.Or(o.MeanBitrateKbps, audience.MeanBitrateKbps), cmp.Or(audience.MeanBitrateKbps, o.MeanBitrateKbps)
	addedCost := cmp.Or(numeric.DivideOrZero(audience.DollarsPerHour, float64(audience.ViewerCount)), o.DollarsPerViewerHour)
	*o = Outcome{
		ViewerHours:          totalHours,
		StallRatio:           numeric.DivideOrZero(o.StallRatio*o.ViewerHours+audience.StallRatio*addedHours, totalHours),
		MeanBitrateKbps:      numeric.DivideOrZero(meanKbps*playingHours+addedKbps*addedPlayingHours, playingHours+addedPlayingHours),
		DollarsPerViewerHour: numeric.DivideOrZero(cmp.Or(o.DollarsPerViewerHour, addedCost)*o.ViewerHours+addedCost*addedHours, totalHours),
	}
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
			cluster.Comparison = new(*period)
		} else if period.sumViewerHours() > 0 {
			cluster.EarlierComparisons = append(cluster.EarlierComparisons, *period)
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
