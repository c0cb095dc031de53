// Package metrics exports statuses to Prometheus. A label is a PoP, region, shard, node or finding kind, so the
// deployment file bounds the number of series; no series is per cohort or per session.
package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
)

// collector adapts a function that writes samples. Its series vary with the settings, so it describes none.
type collector func(writer)

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(samples chan<- prometheus.Metric) { c(writer{samples: samples}) }

// writer writes samples that have the same labels.
type writer struct {
	samples chan<- prometheus.Metric
	labels  prometheus.Labels
}

func (w writer) withLabels(labels prometheus.Labels) writer { return writer{w.samples, labels} }

func (w writer) write(kind prometheus.ValueType, name, help string, value float64) {
	w.samples <- prometheus.MustNewConstMetric(prometheus.NewDesc("steer_"+name, help, nil, w.labels), kind, value)
}

func (w writer) writeGauge(name, help string, value float64) {
	w.write(prometheus.GaugeValue, name, help, value)
}

func (w writer) writeCounter(name, help string, value uint64) {
	w.write(prometheus.CounterValue, name+"_total", help, float64(value))
}

func (w writer) writeFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value)
}

// convertKbps returns bytes per second, the base unit of Prometheus.
func convertKbps[T int64 | float64](kbps T) float64 { return float64(kbps) * 1000 / 8 }
