package status

import (
	"slices"

	"kiwara.example/steer/internal/storage/replica"
)

const kindRestartUnsafe FindingKind = "restart_unsafe"

// checkRestartMargins names the ready nodes whose restart would stop one of their groups. An unready node counts as recovering.
func (d *diagnosis) checkRestartMargins() {
	var names []string
	for _, group := range d.Settings.ListGroups() {
		var ready []string
		deadCount := 0
		for _, voter := range group.Voters {
			if status := d.getLiveStatus(voter); status == nil {
				deadCount++
			} else if status.UnreadyReason == "" {
				ready = append(ready, string(voter))
			}
		}
		voterCount := len(group.Voters)
		unreadyCount := voterCount - deadCount - len(ready)
		if !replica.IsStoppedBy(voterCount, deadCount, unreadyCount) && replica.IsStoppedBy(voterCount, deadCount, unreadyCount+1) {
			names = append(names, ready...)
		}
	}
	slices.Sort(names)
	d.addForAll(Warning, kindRestartUnsafe, "", "A restart of any of these nodes would stop a Raft group until its silent replicas return", slices.Compact(names))
}
