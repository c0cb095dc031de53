# A controller exited when a shard returned to it

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A shard left a controller, the operator deleted its `audit/group-N` as the manual allows, and the shard returned. The controller exited with `no such file or directory`.

**Cause.** A retired replica kept its audit writer, and appended at its old position.

**Fix.** Before a retired replica takes part again, it looks for its last record. Without that, it loads its state again, and recovers from its peers if it cannot.

**Test.** `TestGroupReturnsToAHostThatHasDeletedItsAuditLog`.
