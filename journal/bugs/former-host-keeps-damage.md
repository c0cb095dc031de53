# A former host never repaired its log of a shard

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A shard left a controller, and a byte of a segment there was overwritten. Nothing repaired it, so every `steer backup` and `steer audit verify` of that controller failed.

**Cause.** The background check skipped the groups that a node has left, but the commands read them all.

**Fix.** The check covers them too, unless the operator has deleted their segments. It rewrites their damaged tail, which no new record replaces.

**Rejected.** Leaving a damaged log of a left shard out of a backup: the verification would still fail.

**Test.** `TestFormerHostRepairsItsAuditLogUnlessItIsDeleted`.
