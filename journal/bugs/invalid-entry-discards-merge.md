# One invalid appended entry discarded all lost changes

**Found by** an independent model-run test of [the merge of lost settings](change-before-stopped-node-reports.md), on real processes.

**Symptom.** A lost region used its neighbor's PoPs, which a later change retired. A lost lower cap and a drain were discarded with it.

**Cause.** `BuildRebased` appended the lost entries without validation, before it tried the changes one by one.

**Fix.** If the entries are invalid together, each is merged like any other change.

**Tests.** `invalid appended region` in `TestRebaseKeepsTheLaterChangeOfEachField`.
