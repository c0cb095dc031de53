package incident

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/admin/timeline"
	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// detectionDelay is how long before its recorded start an incident may already have moved viewers.
	detectionDelay = 5 * clock.Second
	// maxBaselineAge is how long before the start the audience must have been known.
	maxBaselineAge = 2 * clock.Minute
	// baselineDuration is the time before the start that gives the usual bitrate, of which minBaselineCount frames must be known.
	baselineDuration = 5 * clock.Minute
	minBaselineCount = 6
)

// ViewerImpact is what an incident did to viewers.
type ViewerImpact struct {
	AffectedCount *int64   `json:"affected_count,omitempty" doc:"The viewers of the failed PoPs, ISPs or regions at the start. Absent for other causes."`
	IsLowerBound  bool     `json:"is_lower_bound,omitempty" doc:"affected_count omits any ISP that is too small for a diagnosis."`
	MissingCount  int64    `json:"missing_count,omitempty" doc:"About this many more had fallen silent on the failed PoPs, and were affected unless they had left."`
	Effects       *Effects `json:"effects,omitempty" doc:"Absent while no data covers the incident."`
}

// Effects are measured over the incident's regions, or else the whole service, during its first 6 hours. They include those of other causes.
type Effects struct {
	IsPartial       bool                  `json:"is_partial" doc:"Some edges did not report for some of the time, so the sums may be too low."`
	MovedCount      int64                 `json:"moved_count"`
	RefusedCount    int64                 `json:"refused_count" doc:"Joiners that had to wait for a path."`
	StalledSeconds  float64               `json:"stalled_seconds" doc:"Summed over viewers."`
	Bitrate         *status.BitrateChange `json:"bitrate,omitempty" doc:"Of the impaired ISPs' viewers, if the cause is theirs. Absent if too few players reported one before or during the incident."`
	BitrateLostKbps *float64              `json:"bitrate_lost_kbps,omitempty" doc:"The mean bitrate before the incident, less that during it."`
	ExtraDollars    *float64              `json:"extra_dollars,omitempty" doc:"The spend above the earlier rate per viewer. Negative if less was spent. Absent if no player reported a bitrate."`
}

// measureImpact returns nil if frames show no audience before the incident.
func (i *Incident) measureImpact(now time.Time, deployment *config.Deployment, frames timeline.Frames) *ViewerImpact {
	area := timeline.FindSeries(deployment, timeline.ScopeRegion, i.listRegions()...)
	if area == nil {
		area = timeline.FindSeries(deployment, timeline.ScopeService)
	}
	baseline := findBaseline(frames, area, i.StartedAt)
	if baseline == nil || area(baseline).Viewers == 0 {
		return nil
	}
	firstFrameAt := getFirstFrameTime(i.StartedAt)
	// The frame that contains now is unfinished.
	end := min(clock.FromTime(cmp.Or(i.EndedAt, now)), clock.FromTime(now)-timeline.Interval)
	expectedCount := int((end - firstFrameAt) / timeline.Interval)
	during := frames.SelectRange(firstFrameAt, end)
	effects := sumEffects(area(baseline), area, during, expectedCount)
	if effects != nil {
		if rules[i.Cause].scope == timeline.ScopeISP {
			effects.Bitrate = i.sumISPBitrates()
		} else {
			effects.Bitrate = compareBitrates(area, frames.SelectRange(firstFrameAt-baselineDuration, firstFrameAt), during)
		}
		if change := effects.Bitrate; change != nil {
			effects.BitrateLostKbps = new(change.BeforeKbps - change.DuringKbps)
		}
	}
	impact := &ViewerImpact{AffectedCount: i.countAffected(deployment, baseline), IsLowerBound: rules[i.Cause].scope == timeline.ScopeISP, Effects: effects}
	for _, name := range i.listFailedNames() {
		impact.MissingCount += i.findFirstEntry(name).MissingCount
	}
	return impact
}

// measureBitrate returns the mean bitrate of area over frames as BeforeKbps, with its variation and sample size.
func measureBitrate(area timeline.Series, frames timeline.Frames) (result status.BitrateChange, frameCount int) {
	var viewers, sumKbps, squareSum float64
	for _, frame := range frames {
		if figures := area(frame); figures.BitrateSumKbps > 0 {
			playingViewers := figures.Viewers - figures.StalledViewers
			frameCount++
			viewers += playingViewers
			sumKbps += figures.BitrateSumKbps
			squareSum += figures.BitrateSumKbps * figures.BitrateSumKbps / playingViewers
		}
	}
	meanKbps := numeric.DivideOrZero(sumKbps, viewers)
	return status.BitrateChange{
		BeforeKbps: meanKbps, VariationKbps: math.Sqrt(max(0, numeric.DivideOrZero(squareSum, viewers)-meanKbps*meanKbps)),
		ViewerCount: int64(math.Round(numeric.DivideOrZero(viewers, float64(frameCount)))), BaselineSeconds: int64(frameCount) * int64(timeline.Interval/clock.Second),
	}, frameCount
}

// compareBitrates returns nil if too few frames of before, or none of during, have a bitrate of area.
func compareBitrates(area timeline.Series, before, during timeline.Frames) *status.BitrateChange {
	change, beforeCount := measureBitrate(area, before)
	later, duringCount := measureBitrate(area, during)
	if beforeCount < minBaselineCount || duringCount == 0 {
		return nil
	}
	change.DuringKbps = later.BeforeKbps
	return &change
}

// sumISPBitrates returns the change over the viewers of the impaired ISPs, or nil if none has one. The timeline has only whole regions,
// whose other viewers would hide it.
func (i *Incident) sumISPBitrates() *status.BitrateChange {
	var sum status.BitrateChange
	for _, name := range i.listFailedNames() {
		if change := i.findFirstEntry(name).Bitrate; change != nil && change.ViewerCount > 0 {
			sum.ViewerCount += change.ViewerCount
			weight := float64(change.ViewerCount) / float64(sum.ViewerCount)
			sum.BeforeKbps += weight * (change.BeforeKbps - sum.BeforeKbps)
			sum.DuringKbps += weight * (change.DuringKbps - sum.DuringKbps)
			sum.VariationKbps += weight * (change.VariationKbps - sum.VariationKbps)
			sum.BaselineSeconds = min(cmp.Or(sum.BaselineSeconds, change.BaselineSeconds), change.BaselineSeconds)
		}
	}
	if sum.ViewerCount == 0 {
		return nil
	}
	return &sum
}

// findFirstEntry returns the first entry about name, which must have one.
func (i *Incident) findFirstEntry(name string) *Entry {
	return &i.Entries[slices.IndexFunc(i.Entries, func(entry Entry) bool { return entry.Name == name })]
}

// getFirstFrameTime returns the time from which frames may show a fault that was first noticed at start.
func getFirstFrameTime(start time.Time) clock.Millis {
	return clock.FromTime(start) - detectionDelay - timeline.Interval + 1
}

// findBaseline returns the last recent frame that has figures of series and precedes a fault at start, or nil.
func findBaseline(frames timeline.Frames, series timeline.Series, start time.Time) *message.TimelineFrame {
	for _, frame := range slices.Backward(frames.SelectRange(clock.FromTime(start)-maxBaselineAge, getFirstFrameTime(start))) {
		if figures := series(frame); figures.IsKnown() {
			return frame
		}
	}
	return nil
}

func (i *Incident) countAffected(deployment *config.Deployment, baseline *message.TimelineFrame) *int64 {
	scope := rules[i.Cause].scope
	if scope == timeline.ScopeISP {
		var count int64
		for _, name := range i.listFailedNames() {
			count += i.findFirstEntry(name).ViewerCount
		}
		return &count
	}
	series := timeline.FindSeries(deployment, scope, i.listFailedNames()...)
	if scope == "" || series == nil {
		return nil
	}
	figures := series(baseline)
	if !figures.IsKnown() {
		return nil
	}
	return new(int64(math.Round(figures.Viewers)))
}

// sumEffects returns nil if no frame has figures. With fewer than expectedCount such frames, the result is partial.
func sumEffects(before timeline.Figures, area timeline.Series, frames timeline.Frames, expectedCount int) *Effects {
	seconds := timeline.Interval.Seconds()
	effects := &Effects{}
	var knownCount, bitrateCount int
	var moves, refusals, extraDollars float64
	for _, frame := range frames {
		figures := area(frame)
		effects.IsPartial = effects.IsPartial || frame.IsPartial
		if !figures.IsKnown() {
			continue
		}
		knownCount++
		moves += figures.MovesPerSecond * seconds
		refusals += figures.RefusedPerSecond * seconds
		effects.StalledSeconds += figures.StalledViewers * seconds
		if figures.BitrateSumKbps == 0 && figures.Viewers > figures.StalledViewers {
			continue
		}
		bitrateCount++
		usualDollarsPerHour := before.DollarsPerHour * figures.Viewers / before.Viewers
		extraDollars += (figures.DollarsPerHour - usualDollarsPerHour) * seconds / clock.Hour.Seconds()
	}
	if knownCount == 0 {
		return nil
	}
	effects.IsPartial = effects.IsPartial || knownCount < expectedCount
	effects.MovedCount = int64(math.Round(moves))
	effects.RefusedCount = int64(math.Round(refusals))
	if before.BitrateSumKbps > 0 && bitrateCount > 0 {
		effects.ExtraDollars = &extraDollars
		effects.IsPartial = effects.IsPartial || bitrateCount < knownCount
	}
	return effects
}
