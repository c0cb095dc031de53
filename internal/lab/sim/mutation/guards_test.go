package mutation

import (
	"slices"
	"testing"
)

// spreadReplicas puts the replicas of each Raft group 60 to 90 ms apart, on disks that sync in 10 ms. Without it a
// commit takes almost no virtual time. Every build of the guard study has this edit.
var spreadReplicas = edit{"lab/sim/engine/engine.go", "\tfor index := range s.Faults {\n", `
	for _, replicated := range []config.Role{config.RoleController, config.RoleLedger} {
		replicas := simulation.Cluster.ListProcesses(replicated)
		simulation.Cluster.AddLinkFault(cluster.LinkFault{From: replicas, To: replicas, Delay: 25, Jitter: 15})
		for _, replica := range replicas {
			replica.SlowDisk(10)
		}
	}
	for index := range s.Faults {
`}

// guardRemovals are builds that break one promise wherever that may gain quality.
var guardRemovals = []mutation{
	{name: "fencing", edits: listEdits("no nonce check", "new leader does not wait")},
	// Pacing aims at the whole cap with no reserve, and the shards keep the last price during a partition.
	{name: "budget", edits: slices.Concat(listEdits("missing meter reading counts as zero"), findRemovedGuard("partition without escrow").edits, []edit{
		{"ledger/round.go", "min(s.spent, bound-l.computeTokens(l.meter.sumChargedRates()))", "s.spent"},
		{"ledger/pace.go", "l.pacer.Update(input)", "input.Remaining = money.Fractional(target) - s.spent\nl.pacer.Update(input)"},
	})},
	{name: "freshness", edits: append(listEdits("age is taken from arrival", "edge follows a lease past its freshness"), acceptAnyAge)},
	{name: "headroom", edits: []edit{{"edge/tokens.go", "tokens.usedCount < tokens.usedLimit && t.now <= tokens.validUntil", "t.now <= tokens.validUntil"}}},
	// An edge is then ahead of the log, which must not count as a rollback.
	{name: "durability", edits: slices.Concat(listEdits("batch is published before its commit"), findRemovedGuard("rollback goes unnoticed").edits)},
}

// listEdits returns the edits of the planted bugs with the given names.
func listEdits(names ...string) (edits []edit) {
	for _, name := range names {
		edits = append(edits, plantedBugs[slices.IndexFunc(plantedBugs, func(m mutation) bool { return m.name == name })].edits...)
	}
	return edits
}

func findRemovedGuard(name string) removedGuard {
	return removedGuards[slices.IndexFunc(removedGuards, func(g removedGuard) bool { return g.name == name })]
}

func writeStudyOverlay(t *testing.T, removal mutation) string {
	t.Helper()
	return writeOverlay(t, mutation{name: removal.name, edits: append(slices.Clone(removal.edits), spreadReplicas)})
}

func TestEveryGuardRemovalStillApplies(t *testing.T) {
	for _, removal := range guardRemovals {
		t.Run(removal.name, func(t *testing.T) { writeStudyOverlay(t, removal) })
	}
}
