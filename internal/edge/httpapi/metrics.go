package httpapi

import (
	"github.com/prometheus/client_golang/prometheus"

	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/logship"
)

type metrics struct {
	// polls and records are indexed by outcome.
	polls          [polling.OutcomeCount]prometheus.Counter
	records        [polling.RecordOutcomeCount]prometheus.Counter
	invalidRecords prometheus.Counter
	badKeys        prometheus.Counter
	reporterLines  [logship.OutcomeCount]prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	newOutcomes := func(name, help string) func(outcome ...string) prometheus.Counter {
		vector := prometheus.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"outcome"})
		registerer.MustRegister(vector)
		return vector.WithLabelValues
	}
	polls := newOutcomes("steer_steering_requests_total", "Content-steering requests.")
	records := newOutcomes("steer_cmcd_records_total", "CMCD records from the collector and from CDN logs.")
	badKeys := prometheus.NewCounter(prometheus.CounterOpts{
		Name: "steer_cmcd_bad_keys_total", Help: "CMCD keys that were dropped because they were malformed or out of range.",
	})
	registerer.MustRegister(badKeys)
	countReporterLines := newOutcomes("steer_reporter_log_lines_total", "Lines of the PoPs' access logs. Each reporter tells any one edge of its counts.")
	var reporterLines [logship.OutcomeCount]prometheus.Counter
	for outcome, name := range logship.OutcomeNames {
		reporterLines[outcome] = countReporterLines(name)
	}
	return metrics{
		polls: [...]prometheus.Counter{
			polling.Decided: polls("decided"), polling.RateLimited: polls("rate_limited"), polling.Shed: polls("shed"),
			polling.Expired: polls("unauthorized"),
		},
		records: [...]prometheus.Counter{
			polling.RecordAccepted: records("accepted"), polling.RecordStale: records("stale"),
			polling.RecordIgnored: records("unattributed"), polling.RecordExpired: records("stale"),
		},
		invalidRecords: records("invalid"),
		badKeys:        badKeys,
		reporterLines:  reporterLines,
	}
}

func addCount(counter prometheus.Counter, count int) {
	if count > 0 {
		counter.Add(float64(count))
	}
}
