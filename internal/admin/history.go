package admin

import (
	"encoding/json"
	"fmt"
	"math"
	"sync"

	"kiwara.example/steer/internal/admin/incident"
	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/admin/timeline"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/durable"
)

// historyFormatVersion is the version of message.StatusHistory, including its JSON.
const historyFormatVersion = 1

// statusHistory is all that a ledger remembers for operators. It is safe for concurrent use.
type statusHistory struct {
	mutex     sync.Mutex
	monitor   status.Monitor
	timeline  timeline.Timeline
	incidents incident.Tracker
}

// historyRecords is the content of message.StatusHistory.RecordsJson.
type historyRecords struct {
	Incidents   []incident.Incident     `json:"incidents"`
	Comparisons []status.Comparison     `json:"comparisons"`
	LostPeaks   []*message.CapacityPeak `json:"lost_peaks,omitempty"`
}

func (h *statusHistory) observe(snapshot *status.Snapshot) *view {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	cluster := h.monitor.Observe(snapshot)
	h.timeline.Record(cluster)
	h.incidents.Observe(cluster, snapshot.Settings.Topology, h.timeline.GetFrames())
	return &view{cluster, h.monitor.GetTimeline()}
}

func (h *statusHistory) listFrames(from clock.Millis) timeline.Frames {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.timeline.GetFrames().SelectRange(from, math.MaxInt64)
}

func (h *statusHistory) listIncidents(isSelected func(*incident.Incident) bool) []incident.Incident {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.incidents.ListIncidents(isSelected)
}

// encodeRecords returns the JSON of the comparisons, of the lost capacity peaks, and of the incidents that have changed since from.
func (h *statusHistory) encodeRecords(from clock.Millis) ([]byte, error) {
	records := historyRecords{Incidents: h.listIncidents(func(i *incident.Incident) bool { return clock.FromTime(i.UpdatedAt) >= from })}
	h.mutex.Lock()
	records.Comparisons = h.monitor.ListComparisons()
	records.LostPeaks = h.monitor.ListLostPeaks()
	h.mutex.Unlock()
	return json.Marshal(records)
}

// export returns what a peer needs that already has the history up to from.
func (h *statusHistory) export(from clock.Millis) (*message.StatusHistory, error) {
	records, err := h.encodeRecords(from)
	return &message.StatusHistory{FormatVersion: historyFormatVersion, RecordsJson: records, Frames: h.listFrames(from)}, err
}

// merge adds part, which is from a file or a peer.
func (h *statusHistory) merge(now clock.Millis, part *message.StatusHistory) error {
	if part.FormatVersion != historyFormatVersion {
		return fmt.Errorf("%w %d, expected %d", durable.ErrFormatVersion, part.FormatVersion, historyFormatVersion)
	}
	var records historyRecords
	if len(part.RecordsJson) > 0 {
		if err := json.Unmarshal(part.RecordsJson, &records); err != nil {
			return err
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.timeline.Merge(part.Frames)
	h.monitor.MergeComparisons(records.Comparisons)
	h.monitor.MergeLostPeaks(records.LostPeaks)
	h.monitor.RestoreFindings(now.Time(), h.incidents.Merge(records.Incidents))
	return nil
}
