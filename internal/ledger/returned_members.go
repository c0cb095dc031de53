package ledger

import (
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// offsetMemory is how long an offset still shows a spend that has ended, in the time of its meter.
const offsetMemory = 2 * offsetLength

// missingMembers is the number of members of groups that had joined, and neither reported nor counted as unseen, at a checkpoint.
// Members that report at two edges lower it.
type missingMembers struct {
	at    clock.Millis
	count float64
}

// countReturnedMembers sets the returnedRate of each PoP. The meters show members that play without their edge or shard as unseen spend,
// and go on showing that after those report again.
func (m *meter) countReturnedMembers(reported *message.Audience) {
	count := m.maxMemberCount - float64(reported.ManifestCount) - m.sumUnseenMembers()
	m.missingPeaks = append(slices.DeleteFunc(m.missingPeaks, func(peak missingMembers) bool {
		return peak.count <= count || peak.at < m.checkpoint-maxMeterWait-offsetMemory
	}), missingMembers{m.checkpoint, count})
	for id := range m.pops {
		m.pops[id].usage.returnedRate = 0
	}
	for _, use := range reported.Pops {
		if int(use.Pop) >= len(m.pops) || use.MemberCount == 0 {
			continue
		}
		pop := &m.pops[use.Pop]
		peakCount := m.findMissingPeak(min(pop.getMeteredAt(), m.checkpoint) - offsetMemory)
		returnedCount := (max(0, peakCount) - max(0, count)) * numeric.DivideOrZero(use.MemberCount, reported.ManifestCount)
		pop.usage.returnedRate = min(max(0, pop.usage.offsetRate), returnedCount*float64(pop.usage.listedRate))
	}
}

// findMissingPeak returns the highest count of missingPeaks since from, which is at most the checkpoint.
func (m *meter) findMissingPeak(from clock.Millis) float64 {
	return m.missingPeaks[slices.IndexFunc(m.missingPeaks, func(peak missingMembers) bool { return peak.at >= from })].count
}

// measureDuplicateWeight returns the reported weight that has appeared within duplicateLength without an arrival. A member that changes its
// edge counts at both for that long.
func (m *meter) measureDuplicateWeight(reported *message.Audience) (weight float64) {
	for _, use := range reported.Pops {
		weight += use.MemberWeight
	}
	duplicateCount := m.findMissingPeak(m.checkpoint-duplicateLength) - m.findMissingPeak(m.checkpoint)
	return weight * min(1, numeric.DivideOrZero(duplicateCount, float64(reported.ManifestCount)))
}
