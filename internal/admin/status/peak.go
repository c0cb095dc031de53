package status

import (
	"cmp"
	"maps"
	"slices"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/runtime/clock"
)

// lostCapacityRetention is how long a lost capacity is reported before it counts as the PoP's new size.
const lostCapacityRetention = 6 * clock.Hour

// MergeCapacityPeaks returns each PoP's highest recent capacity, from the peaks and PoP reports in statuses. Pop-agents
// and ledgers publish the result in their next status, so it survives while any one of them does.
func MergeCapacityPeaks(now clock.Millis, statuses []*message.NodeStatus) []*message.CapacityPeak {
	reportByPop := map[uint32]*message.PopStatus{}
	var candidates []*message.CapacityPeak
	for _, status := range statuses {
		candidates = append(candidates, status.GetCapacityPeaks()...)
		for _, report := range status.GetPops() {
			candidates = append(candidates, &message.CapacityPeak{Pop: report.Pop, Kbps: report.CapacityKbps, AtMs: report.ReportedAtMs})
			if report.ReportedAtMs > reportByPop[report.Pop].GetReportedAtMs() {
				reportByPop[report.Pop] = report
			}
		}
	}
	candidates = slices.DeleteFunc(candidates, func(peak *message.CapacityPeak) bool {
		age := now - clock.Millis(peak.AtMs)
		isLost := float64(reportByPop[peak.Pop].GetCapacityKbps()) < lowCapacityRatio*float64(peak.Kbps)
		return age > lostCapacityRetention || age > retention && !isLost
	})
	slices.SortFunc(candidates, func(a, b *message.CapacityPeak) int {
		return cmp.Or(cmp.Compare(a.Pop, b.Pop), cmp.Compare(b.Kbps, a.Kbps), cmp.Compare(b.AtMs, a.AtMs))
	})
	var peaks []*message.CapacityPeak
	for _, candidate := range candidates {
		if len(peaks) == 0 || peaks[len(peaks)-1].Pop != candidate.Pop {
			peaks = append(peaks, &message.CapacityPeak{Pop: candidate.Pop, Kbps: candidate.Kbps, AtMs: candidate.AtMs})
		}
		if peak := peaks[len(peaks)-1]; float64(candidate.Kbps) >= criticalCapacityRatio*float64(peak.Kbps) {
			peak.IntactAtMs = max(peak.IntactAtMs, candidate.AtMs, candidate.IntactAtMs)
		}
	}
	return peaks
}

// updateCapacityPeaks returns the peak capacities that this ledger knows, by PoP index.
func (m *Monitor) updateCapacityPeaks(s *Snapshot) map[int]*message.CapacityPeak {
	peaks := MergeCapacityPeaks(s.Now, slices.AppendSeq([]*message.NodeStatus{{CapacityPeaks: m.lostPeaks}}, maps.Values(s.Statuses)))
	m.lostPeaks = nil
	peakByPop := map[int]*message.CapacityPeak{}
	for _, peak := range peaks {
		peakByPop[int(peak.Pop)] = peak
		if s.Now-clock.Millis(peak.IntactAtMs) > nodestatus.MaxAge {
			m.lostPeaks = append(m.lostPeaks, peak)
		}
	}
	return peakByPop
}

// ListLostPeaks returns the peaks of the PoPs that have not reported half of theirs lately. No report could rebuild
// those after a restart of all nodes. The caller must not modify them.
func (m *Monitor) ListLostPeaks() []*message.CapacityPeak { return m.lostPeaks }

// MergeLostPeaks adds the result of ListLostPeaks of a peer or an earlier process.
func (m *Monitor) MergeLostPeaks(peaks []*message.CapacityPeak) {
	m.lostPeaks = slices.Concat(m.lostPeaks, peaks)
}
