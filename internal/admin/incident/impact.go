package incident

import (
	"cmp"
	"math"
	"slices"
	"time"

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
)

// ViewerImpact is what an incident did to viewers.
type ViewerImpact struct {
	AffectedCount *int64   `json:"affected_count,omitempty" doc:"The viewers of the failed PoPs, ISPs or regions at the start. Absent for other causes."`
	Effects       *Effects `json:"effects,omitempty" doc:"Absent while no data covers the incident."`
}

// Effects are measured over the incident's regions, or else the whole service, during its first 6 hours.
type Effects struct {
	IsPartial       bool     `json:"is_partial" doc:"Some edges did not report for some of the time, so the sums may be too low."`
	MovedCount      int64    `json:"moved_count"`
	RefusedCount    int64    `json:"refused_count" doc:"Joiners that had to wait for a path."`
	StalledSeconds  float64  `json:"stalled_seconds" doc:"Summed over viewers."`
	BitrateLostKbps *float64 `json:"bitrate_lost_kbps,omitempty" doc:"The mean bitrate before the incident, less that during it. Absent if no player reported one of them."`
	ExtraDollars    *float64 `json:"extra_dollars,omitempty" doc:"The spend above the earlier rate per viewer. Negative if less was spent. Absent without bitrate_lost_kbps."`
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
	return &ViewerImpact{i.countAffected(deployment, baseline), sumEffects(area(baseline), area, frames.SelectRange(firstFrameAt, end), expectedCount)}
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
			count += i.Entries[slices.IndexFunc(i.Entries, func(entry Entry) bool { return entry.Name == name })].ViewerCount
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
	var moves, refusals, playingViewers, bitrateSumKbps, extraDollars float64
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
		playingViewers += figures.Viewers - figures.StalledViewers
		bitrateSumKbps += figures.BitrateSumKbps
		usualDollarsPerHour := before.DollarsPerHour * figures.Viewers / before.Viewers
		extraDollars += (figures.DollarsPerHour - usualDollarsPerHour) * seconds / clock.Hour.Seconds()
	}
	if knownCount == 0 {
		return nil
	}
	effects.IsPartial = effects.IsPartial || knownCount < expectedCount
	effects.MovedCount = int64(math.Round(moves))
	effects.RefusedCount = int64(math.Round(refusals))
	if usualKbps := numeric.DivideOrZero(before.BitrateSumKbps, before.Viewers-before.StalledViewers); usualKbps > 0 && bitrateCount > 0 {
		effects.BitrateLostKbps = new(usualKbps - numeric.DivideOrZero(bitrateSumKbps, playingViewers))
		effects.ExtraDollars = &extraDollars
		effects.IsPartial = effects.IsPartial || bitrateCount < knownCount
	}
	return effects
}
