package plant

import (
	"math/rand/v2"
	"time"

	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// telemetryFilter applies telemetry_loss events to a partition's reports.
type telemetryFilter struct {
	// active holds the events that are in progress, or that start soon enough to need past measurements.
	active []telemetryLoss
	// pastReports holds recent measurements by viewer index, oldest first.
	pastReports map[int32][]pastReport
}

type telemetryLoss struct {
	*CohortEvent
	intensity float64
}

type pastReport struct {
	report     player.Report
	measuredAt clock.Millis
}

// update selects the active events.
func (f *telemetryFilter) update(region *Region, at, reportInterval time.Duration) {
	f.active = f.active[:0]
	for index := range region.Events {
		event := &region.Events[index]
		hasEnded := event.For > 0 && at >= event.At+event.For
		if event.Type == scenario.EventTelemetryLoss && at >= event.At-event.Delay-reportInterval && !hasEnded {
			f.active = append(f.active, telemetryLoss{event, event.ComputeIntensity(at)})
		}
	}
	if len(f.active) == 0 {
		f.pastReports = nil
	} else if f.pastReports == nil {
		f.pastReports = map[int32][]pastReport{}
	}
}

// computeLoss returns the probability that a measurement of cohort is kept, its delay, and the longest delay to come.
func (f *telemetryFilter) computeLoss(cohort uint16) (keepProbability float64, delay, retention clock.Millis) {
	keepProbability = 1
	for _, loss := range f.active {
		if loss.MatchesCohort[cohort] {
			keepProbability *= 1 - loss.Fraction*loss.intensity
			delay = max(delay, clock.Millis(float64(loss.Delay.Milliseconds())*loss.intensity))
			retention = max(retention, clock.FromDuration(loss.Delay))
		}
	}
	return keepProbability, delay, retention
}

// affects reports whether measurements of cohort are lost or delayed now.
func (f *telemetryFilter) affects(cohort uint16) bool {
	keepProbability, delay, _ := f.computeLoss(cohort)
	return keepProbability < 1 || delay > 0
}

// filter removes the measurements of report or replaces them with older ones, and returns their time.
func (f *telemetryFilter) filter(index int32, cohort uint16, report *player.Report, now clock.Millis, random *rand.Rand) clock.Millis {
	keepProbability, delay, retention := f.computeLoss(cohort)
	selected := pastReport{*report, now}
	if retention > 0 {
		selected = f.exchangePastReport(index, selected, delay, retention)
	}
	// A measurement describes the path of its time, so it cannot be reported after a move.
	isLost := selected.report.Session != report.Session || selected.report.Path != report.Path
	if isLost || keepProbability < 1 && random.Float64() >= keepProbability {
		*report = player.Report{Session: report.Session, Cohort: report.Cohort, Path: report.Path}
		return now
	}
	*report = selected.report
	return selected.measuredAt
}

// exchangePastReport stores current, and returns the newest stored report that is at least delay old, or the zero value.
func (f *telemetryFilter) exchangePastReport(index int32, current pastReport, delay, retention clock.Millis) (selected pastReport) {
	past := f.pastReports[index]
	for len(past) > 1 && current.measuredAt-past[1].measuredAt >= retention {
		past = past[1:]
	}
	past = append(past, current)
	f.pastReports[index] = past
	for _, candidate := range past {
		if current.measuredAt-candidate.measuredAt >= delay {
			selected = candidate
		}
	}
	return selected
}
