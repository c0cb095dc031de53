package popagent

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/telemetry"
)

const (
	// admissionWindow is the length of the sliding windows of the headroom promise.
	admissionWindow = 10 * clock.Second
	// advertNotice is the time from a report to the first window start that its headroom covers.
	advertNotice = 4 * clock.Second
	// advertPeriod is the time between two reports of a PoP, and advertJitter how much it may vary.
	advertPeriod              = clock.Second
	advertJitter clock.Millis = 500
	// maxReportLag bounds how far a PoP's clock can be behind while its agent still grants.
	maxReportLag = advertNotice
	// maxBacklogAge is the delay of a report within which another agent that got it first has too few later reports to
	// ever grant. That agent needs 12 s of them to reach a horizon beyond its block, and may still be running.
	maxBacklogAge = admissionWindow + advertPeriod
	// bucketDuration is the resolution of window starts.
	bucketDuration clock.Millis = 100
)

// bucketCount covers all window starts that can matter.
const bucketCount = 256

// adverts is the headroom that one PoP advertised, by window start on the agent's clock.
//
// Invariant: the headroom of a start is at most that of every report that could cover it, for any offset of the
// PoP's clock between MaxSkew ahead and the observed lag behind. Where a report may have been missed, it is 0.
type adverts struct {
	spans        []advertSpan
	lastReportAt clock.Millis
}

type advertSpan struct {
	firstStart, lastStart clock.Millis
	headroom              int64
}

// record adds a report that is newer than lastReportAt.
func (a *adverts) record(now clock.Millis, report telemetry.PopReport) {
	span := advertSpan{
		firstStart: report.At + advertNotice - clock.MaxSkew,
		lastStart:  report.At + advertNotice + advertPeriod + min(max(now-report.At, 0), maxReportLag),
		headroom:   report.Headroom,
	}
	if report.At-a.lastReportAt > advertPeriod+advertJitter && !a.endsPause(report) || now-report.At > maxBacklogAge {
		// Another agent may have had any report up to now, even one that the client sends again because it got no
		// answer. Their headroom counts as granted.
		span.firstStart, span.headroom = 0, 0
		span.lastStart = max(report.At, now) + advertNotice + advertPeriod
	} else {
		previous := &a.spans[len(a.spans)-1]
		previous.lastStart += max(0, report.At-a.lastReportAt-advertPeriod)
	}
	a.spans = slices.DeleteFunc(a.spans, func(s advertSpan) bool { return s.lastStart < now-2*admissionWindow })
	a.spans, a.lastReportAt = append(a.spans, span), report.At
}

// endsPause reports whether the PoP made no report between the last one and report, so that the last headroom stood.
// An agent that was blocked before the pause may not be the only one that gets both reports.
func (a *adverts) endsPause(report telemetry.PopReport) bool {
	return len(a.spans) > 0 && report.PreviousAt == a.lastReportAt &&
		!slices.ContainsFunc(a.spans, func(s advertSpan) bool { return s.firstStart == 0 })
}

// getHorizon returns the latest window start whose headroom is known.
func (a *adverts) getHorizon() clock.Millis {
	return a.lastReportAt + advertNotice + advertPeriod - advertJitter - clock.MaxSkew
}

// isContinuous reports whether every window that an arrival at now could land in has a known headroom.
func (a *adverts) isContinuous(now clock.Millis) bool {
	isRecentGap := func(s advertSpan) bool { return s.firstStart == 0 && s.lastStart >= now-admissionWindow-clock.MaxSkew }
	return a.getHorizon() > now+landingDelay && !slices.ContainsFunc(a.spans, isRecentGap)
}

// findMaxHeadroom returns the highest known headroom of the windows that have not ended.
func (a *adverts) findMaxHeadroom(now clock.Millis) (headroom int64) {
	for _, span := range a.spans {
		if span.lastStart >= now-admissionWindow {
			headroom = max(headroom, span.headroom)
		}
	}
	return headroom
}

// windowCounts counts arrivals in each sliding window that they could land in.
type windowCounts struct {
	buckets [bucketCount]struct {
		index clock.Millis
		count int64
	}
}

// add counts arrivalCount arrivals that land at unknown times in [earliest, latest].
func (w *windowCounts) add(earliest, latest clock.Millis, arrivalCount int64) {
	for index := (earliest - admissionWindow) / bucketDuration; index <= latest/bucketDuration; index++ {
		if count := w.openBucket(index); count != nil {
			*count += arrivalCount
		}
	}
}

// openBucket returns the count of the bucket at index, or nil if a later bucket has replaced it.
func (w *windowCounts) openBucket(index clock.Millis) *int64 {
	bucket := &w.buckets[index%bucketCount]
	if bucket.index < index {
		bucket.index, bucket.count = index, 0
	}
	if bucket.index > index {
		return nil
	}
	return &bucket.count
}

// countFree returns how many more arrivals in [earliest, latest] every window can take. latest must not be beyond
// the horizon of advertised.
func (w *windowCounts) countFree(advertised *adverts, earliest, latest clock.Millis) int64 {
	free := int64(math.MaxInt64)
	for _, span := range advertised.spans {
		lastIndex := min(span.lastStart, latest) / bucketDuration
		for index := max(span.firstStart, earliest-admissionWindow) / bucketDuration; index <= lastIndex; index++ {
			var count int64
			if bucket := &w.buckets[index%bucketCount]; bucket.index == index {
				count = bucket.count
			}
			free = min(free, span.headroom-count)
		}
	}
	return max(free, 0)
}
