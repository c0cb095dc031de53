# A damaged identity file reverted a node's settings

**Found by** the fuzzer, seed 5621.

**Symptom.** A controller restarted with a damaged `identity.pb`, took the older settings of a ledger that had been cut off, and exited because they lacked a provider. After a restore, such a node discarded its later settings.

**Cause.** The settings of a directory without an owner may be foreign, so those of the first ledger that answered replaced them.

**Fix.** Settings that name the ledger's history are not foreign. The node keeps them, and goes on like any other. Histories that an earlier release began have no identifier, and are still replaced.

**Tests.** Seed 5621 in `failedPlans`, `TestSettingsOfNodesWithDamagedIdentitiesSurviveARestore`.
