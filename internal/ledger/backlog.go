package ledger

import (
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/escrow"
	"kiwara.example/steer/internal/money"
)

// backlogHistory is the backlog of recent rounds, oldest first. After a start or an adoption the settlement counts
// buffers as empty for a while. Pacing for that would lower the bitrate until the money returns.
type backlogHistory []backlogSample

type backlogSample struct {
	at clock.Millis
	// seconds is the backlog as a duration at the rate of the ceilings.
	seconds float64
}

// forecastBacklog records backlog, which belongs to ceilings that cost rate, and returns the backlog expected at end.
// That is the lowest of a period that outlasts each transient, and fades to the current one as end approaches.
func (h *backlogHistory) forecastBacklog(terms *escrow.Terms, now, end clock.Millis, backlog money.Fractional, rate money.Rate) money.Fractional {
	period, costPerSecond := terms.Lifetime+4*escrow.BacklogPeriod, rate.FractionalCostOver(clock.Second)
	if len(*h) == 0 || rate == 0 {
		// An audience that is not known yet is assumed to keep up: it lacks one segment at a report.
		*h = append((*h)[:0], backlogSample{now, (terms.Segment + terms.ReportInterval/2).Seconds()})
		return backlog
	}
	*h = slices.DeleteFunc(*h, func(sample backlogSample) bool { return now-sample.at > period })
	lowest := backlog
	for _, sample := range *h {
		lowest = min(lowest, money.Fractional(sample.seconds)*costPerSecond)
	}
	*h = append(*h, backlogSample{now, float64(backlog / costPerSecond)})
	return backlog - (backlog-lowest)*money.Fractional(min(max(float64(end-now)/float64(period)-1, 0), 1))
}
