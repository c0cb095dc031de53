# Ledgers that a restore had superseded confirmed changes

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The ledgers were restored to new addresses, and the old machines then started on their disks. With the old deployment file, `steer cap 100` succeeded, and the cap in force stayed $400.

**Cause.** The other nodes answer only at the new addresses. The old ledgers recovered like ones whose other nodes are all down, and accepted changes 3 s after their election.

**Fix.** A leader that has no recent status of any edge, aggregator or pop-agent waits 5 s for one, and then refuses every change but one of `nodes`. That also covers ledgers that were
[replaced](removed-ledgers-continue-old-log.md), or that [missed an addition](outdated-file-hides-added-ledgers.md) while no other node runs.

A first version also counted controllers. An independent model-run test of the fix restored those too, and their old machines let the old ledgers confirm the cap again.

That test also found a regression: a leader that reached only its followers refused every drain for as long as that lasted. Each ledger's status now says whether it hears those roles, and a follower's word counts.

**Rejected.** Refusing changes of `nodes` too: ledgers that have outlived all other nodes must be able to name their successors. Refusing queries: `steer settings show` is the base of that change.

**Cost.** No cap or override can be set before the first such node runs, or while every ledger is cut off from all of them. A freeze is not affected.

**Still open** as part of `removed-ledgers-continue-old-log`: the old group recovers, answers queries and confirms changes of `nodes`, for the reason given there.

**Tests.** `TestLeaderThatReachesOnlyItsFollowersAcceptsChanges`, `TestLedgersWithoutAStatusOfAnotherRoleChangeOnlyTheNodes`.

**Later.** [Witnesses and generations](../generations.md) closed the start on old disks.

**Queries.** Old ledgers that never stopped still showed their cap, overrides and spend as current. The same silence now makes them refuse those queries, show the figures as unknown in the status, and omit them from the metrics,
where `max` over all ledgers would have picked the old cap. A refusal from the nodes was rejected as the evidence: a partition hides it, and nodes accept a ledger of the same name. `steer settings show VERSION` stays as the base of a change of `nodes`,
and a halted ledger answers too, because a restore reads it before the other nodes start. Test: `TestSupersededLedgersAnswerNoQueryAsCurrent`.
