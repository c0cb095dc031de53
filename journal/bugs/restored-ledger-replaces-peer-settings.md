# A restored ledger replaced settings that an edge had from a peer

**Found by** the fault simulation, with seed 42543.

**Symptom.** After a restore of the ledgers, an edge lost a confirmed provider and restarted.

**Cause.** The edge had started on a directory that named no owner, and had since installed later settings from a peer. It still treated them as possibly foreign, so the restored ledger's older content replaced them.

**Fix.** A peer passes on only confirmed settings. So a later version from a peer ends the unconfirmed state, as any version from a ledger does.

**Test.** Seed 42543 in `failedPlans`.
