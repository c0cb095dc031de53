# A merge dropped a lost change of a scheduled cap

**Found by** an independent model-run test of [the merge of lost settings](change-before-stopped-node-reports.md), on real processes.

**Symptom.** A lost version lowered a scheduled $900 to $100. After an unrelated apply in that window, the merge kept $900.

**Cause.** The apply made the outdated entry the base cap, with the rank of the window's start. The rank of the lost entry did not count for the base cap.

**Fix.** A later change of a trimmed entry outranks the base cap that was derived from that entry.

**Tests.** `lost entry before a trim` and `lost cancel before a trim` in `TestRebaseKeepsTheLaterChangeOfEachField`.
