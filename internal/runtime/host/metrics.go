package host

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

func (h *Host) registerMetrics() {
	counters := h.Transport.GetCounters()
	h.registerCounters([]counterMetric{
		{"steer_transport_sent_bytes_total", "Bytes sent to other nodes.", &counters.SentBytes},
		{"steer_transport_received_bytes_total", "Bytes received from other nodes.", &counters.ReceivedBytes},
		{"steer_transport_dropped_messages_total", "Messages dropped because a peer was slow or unreachable.", &counters.DroppedEnvelopes},
	})
	h.Registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "steer_certificate_expiry_timestamp_seconds", Help: "When the first of the node's certificates expires."},
		func() float64 {
			_, expiry, _ := h.findFirstExpiry() // checkCertificates reports the error.
			return float64(expiry.Unix())
		}))
}

func (h *Host) registerConnectionMetrics() {
	server := h.publicServer
	h.Registry.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "steer_open_connections", Help: "Connections to the public address."},
			func() float64 { return float64(server.OpenConnections.Load()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "steer_connection_limit", Help: "The number of connections at which the public address is full."},
			func() float64 { return float64(server.GetLimit()) }),
	)
	h.registerCounters([]counterMetric{
		{"steer_tls_handshakes_total", "Completed TLS handshakes on the public address.", &server.Handshakes},
		{"steer_failed_handshakes_total", "TLS handshakes and PROXY headers that failed or timed out.", &server.FailedHandshakes},
		{"steer_dropped_connections_total", "Connections that were closed before their handshake, because the client had left or the node had no room.", &server.DroppedConnections},
		{"steer_refused_connections_total", "The dropped connections for which the node had no file descriptor.", &server.RefusedConnections},
		{"steer_shed_connections_total", "Players' connections that were closed after one reply, because the node was above its limit.", &server.ShedConnections},
		{"steer_evicted_connections_total", "Idle connections that were closed to make room.", &server.EvictedConnections},
		{"steer_expired_connections_total", "Connections that were closed after their idle timeout.", &server.ExpiredConnections},
		{"steer_unwritable_connections_total", "Players' connections that were closed because a reply could not be written.", &server.UnwritableConnections},
	})
}

type counterMetric struct {
	name, help string
	value      *atomic.Int64
}

func (h *Host) registerCounters(metrics []counterMetric) {
	for _, metric := range metrics {
		h.Registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: metric.name, Help: metric.help},
			func() float64 { return float64(metric.value.Load()) }))
	}
}
