# A merge dropped lost entries of the address tables

**Found by** a model's reading of the code, and then shown by the test below.

**Symptom.** A restore lost an entry of `audience.prefixes` or `audience.isp_by_asn`, and the operator changed another entry before its holder started. The lost one was dropped, and nothing was logged.

**Cause.** Each table was one field, of which the later change applies.

**Fix.** A version ranks the changed entries, and a merge takes the later change of each.

**Rejected.** Ranking every entry of an import: a version keeps 1,024 ranks, so that would evict the rank of a lost cap. A change of more than 64 entries ranks the whole table, and replaces earlier lost entries.
`user_agents` stays one field, because its order matters.

**A regression.** An independent model-run test of this fix filled those 1,024 ranks with 17 small changes, and a lost cap was dropped. A version now keeps the ranks of 128 entries of each table, and gives older ones to the table.

**Tests.** `TestManySmallTableChangesDoNotEvictALostCap`, and the table cases of `TestRebaseKeepsTheLaterChangeOfEachField`.
