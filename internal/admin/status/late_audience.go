package status

import (
	"maps"
	"math"
	"slices"
	"time"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/latelog"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/runtime/clock"
)

// minRateSpan is the time that a session's lines must cover to give a rate.
const minRateSpan = 10 * clock.Second

// LateAudience describes the passive players of one provider that only its late logs show. No other figure includes them.
type LateAudience struct {
	Provider      string    `json:"provider"`
	AsOf          time.Time `json:"as_of" doc:"The end of the time that the lines cover."`
	SpanSeconds   float64   `json:"span_seconds" doc:"The length of that time."`
	IsPartial     bool      `json:"is_partial" doc:"An edge did not report, so the figures may be too low."`
	ViewerCount   int64     `json:"viewer_count" doc:"The mean number of players in that time."`
	SampleCount   int       `json:"sample_count" doc:"The number of sessions on which the figures rest."`
	DeliveredKbps float64   `json:"delivered_kbps,omitempty" doc:"The mean rate sent to a player, with audio. Absent if the lines have no bytes, or cover under 10 s."`
	ErrorShare    float64   `json:"error_share" doc:"The share of the sessions with a failed request."`
	StallShare    *float64  `json:"stall_share,omitempty" doc:"The share of the sessions that reported a stall. Absent if under half report their state by CMCD."`
	// windowEnd identifies the samples.
	windowEnd clock.Millis
}

// CountLateViewers returns the passive players that only late logs show.
func (c *Cluster) CountLateViewers() (count int64) {
	for _, late := range c.LateAudiences {
		count += late.ViewerCount
	}
	return count
}

func findMedian(sessions []*message.LoggedSession, getValue func(*message.LoggedSession) int64) int64 {
	values := make([]int64, len(sessions))
	for index, session := range sessions {
		values[index] = getValue(session)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// newLateAudience describes sessions, each of which stands for weight. segment is the time that a session's last request covers.
func newLateAudience(sessions []*message.LoggedSession, weight float64, segment clock.Millis) LateAudience {
	measureSpan := func(session *message.LoggedSession) int64 {
		return session.LastAtMs - session.FirstAtMs + int64(segment)
	}
	// Most sessions last throughout, and one that began or ended counts in proportion.
	spanMs := findMedian(sessions, measureSpan)
	var viewers, errorCount, stateCount, stallCount float64
	var byteCount, ratedMs int64
	for _, session := range sessions {
		viewers += weight * min(1, float64(measureSpan(session))/float64(spanMs))
		if measureSpan(session) >= int64(minRateSpan) {
			byteCount += session.ByteCount
			ratedMs += measureSpan(session)
		}
		if session.HasError {
			errorCount++
		}
		if session.HasState {
			stateCount++
		}
		if session.HasStall {
			stallCount++
		}
	}
	audience := LateAudience{
		AsOf:        toTime(findMedian(sessions, (*message.LoggedSession).GetLastAtMs)),
		SpanSeconds: clock.Millis(spanMs).Seconds(), ViewerCount: int64(math.Round(viewers)), SampleCount: len(sessions),
		DeliveredKbps: numeric.DivideOrZero(8*byteCount, ratedMs), ErrorShare: errorCount / float64(len(sessions)),
	}
	if stateCount >= minCoverage*float64(len(sessions)) {
		audience.StallShare = new(stallCount / stateCount)
	}
	return audience
}

// updateLateAudiences replaces a provider's figures once all edges have sent their samples of a newer window, and sets those of cluster.
func (m *Monitor) updateLateAudiences(s *Snapshot, cluster *Cluster) {
	t := s.Settings.Topology
	settledAt := s.Now - nodestatus.MaxAge
	windowEnd := settledAt - settledAt%latelog.Window
	samples := make([]latelog.Sample, len(t.Deployment.Providers))
	for _, id := range t.ListNodes(config.RoleEdge) {
		for _, encoded := range s.getLiveStatus(id).GetEdge().GetLateLogs() {
			if provider := int(encoded.Provider); provider < len(samples) && clock.Millis(encoded.WindowEndMs) == windowEnd && m.lateAudiences[provider].windowEnd < windowEnd {
				samples[provider].Merge(encoded)
			}
		}
	}
	// The next delivery is due after the time that the last one covered. If it has no passive player, no edge sends a sample.
	maps.DeleteFunc(m.lateAudiences, func(_ int, audience LateAudience) bool {
		return (settledAt - audience.windowEnd - latelog.Window).Seconds() > audience.SpanSeconds
	})
	for provider := range samples {
		if sessions, weight := samples[provider].ListSessions(); len(sessions) > 0 {
			audience := newLateAudience(sessions, weight, clock.FromDuration(t.GetMainChannel().Player.SegmentDuration))
			audience.Provider, audience.IsPartial, audience.windowEnd = t.Deployment.Providers[provider].Name, cluster.IsPartial, windowEnd
			m.lateAudiences[provider] = audience
		}
		if audience, found := m.lateAudiences[provider]; found {
			cluster.LateAudiences = append(cluster.LateAudiences, audience)
		}
	}
}
