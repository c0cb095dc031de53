# A merge moved a window boundary that had passed

**Found by** an independent model-run test of [the merge of lost settings](change-before-stopped-node-reports.md), on real processes.

**Symptom.** Only a stopped aggregator held the cancellation of a realignment across a restore, and started after its time. The window's bill was 151% of the cap, or 123% for an added realignment.

**Cause.** Recovered versions skipped the check of past boundaries, on the premise that a resume rebuilds the spend. The rebuild does not follow a moved boundary.

**Fix.** `BuildRebased` keeps the ledger's realignments if the lost ones differ in an entry that is past or less than a minute ahead. So does `BuildRecovered` after a resume.

**Cost.** The whole lost change of that list is discarded, with its later entries.

**Tests.** The realignment cases of `TestRebaseKeepsTheLaterChangeOfEachField`, of which `past realignment` had expected the bug, and `TestRecoveryKeepsThePastWindowsOfTheEdges`.
