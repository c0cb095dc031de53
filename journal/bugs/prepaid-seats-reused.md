# Each restart spent the prepaid seats again

Found by an independent model-run test of the budget.

**Symptom.** With the ledgers down and passive players, four restarts of both edges billed 220% of the cap.

**Cause.** The peers confirmed that no session depended on the seats by counting reports, which passive players do not send.

**Fix.** The seats are an allowance on the edge's disk, which a process erases before its first join. An empty disk has none. If a new process finds no file, the ledger keeps the old seats reserved as a dead edge's floors. The same run now bills 55%.

**Rejected.** On paper: a mark of use on the disk fails with an empty disk, and peers as the only witnesses admit nobody when all edges restart.

**Cost.** An edge that has never reached the ledger, or has lost its disk, admits nobody without it. There is a new file, `prepaid.pb`, and new fields in requests, allowances and rounds. An old copy of the disk needed [another fix](prepaid-seats-on-old-disk.md).

**Test.** `TestPrepaidAllowanceAdmitsSilentPlayersOnce`, `TestPrepaidSeatsThatAnUnknownProcessMayHaveUsedStayReserved`.
