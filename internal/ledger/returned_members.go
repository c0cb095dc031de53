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
type missingMembers struct {
	at    clock.Millis
	count float64
}

// countReturnedMembers sets the returnedRate of each PoP. The meters show members that play without their edge or shard as unseen spend,
// and go on showing that after those report again.
func (m *meter) countReturnedMembers(reported *message.Audience) {
	count := max(0, m.maxMemberCount-float64(reported.ManifestCount)-m.sumUnseenMembers())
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
		from := min(pop.getMeteredAt(), m.checkpoint) - offsetMemory
		peak := m.missingPeaks[slices.IndexFunc(m.missingPeaks, func(peak missingMembers) bool { return peak.at >= from })]
		returnedCount := (peak.count - count) * numeric.DivideOrZero(use.MemberCount, reported.ManifestCount)
		pop.usage.returnedRate = min(max(0, pop.usage.offsetRate), returnedCount*float64(pop.usage.listedRate))
	}
}
