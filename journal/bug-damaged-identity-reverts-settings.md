# A damaged identity file reverted a node's settings

**Found by** the fuzzer, seed 5621.

**Symptom.** A controller restarted with a damaged `identity.pb`, took the older settings of a ledger that had been cut off, and exited because they lacked a provider. After a restore, such a node discarded its later settings.

**Cause.** The settings of a directory without an owner may be foreign, so those of the first ledger that answered replaced them.

**Fix.** `settings.pb` names the deployment under the same checksum as the settings, so intact settings no longer depend on another file. A node adds the name to an earlier release's file at its first start.

**Failed attempt.** The first fix kept settings that named the ledger's history. An independent model-run test showed that a history which a8c4d8d began has no identifier: a confirmed cap of $100 went back to $400.

**Rejected.** Taking two absent identifiers for equal lets another deployment's settings into the ledger. Giving an old history an identifier misses the backups from before it.

**Cost.** One field in the file. A directory whose identity is absent or damaged at the new binary's first start equals a foreign one, and the ledger's settings still replace its own.

**Tests.** Seed 5621 in `failedPlans`, `TestSettingsOfNodesWithDamagedIdentitiesSurviveARestore`, `TestClusterRunsOnStoredData/damaged_identities`.
`TestEarlierSettingsFilesOfNodesWithDamagedIdentitiesSurviveARestore` is the expected failure `upgrade-without-identity`.
