# A damaged identity file reverted a node's settings

**Found by** the fuzzer, seed 5621.

**Symptom.** A controller restarted with a damaged `identity.pb`, took the older settings of a ledger that had been cut off, and exited because they lacked a provider. After a restore, such a node discarded its later settings.

**Cause.** The settings of a directory without an owner may be foreign, so those of the first ledger that answered replaced them.

**Fix.** `settings.pb` names the deployment under the same checksum as the settings, so intact settings no longer depend on another file. A node adds the name to an earlier release's file at its first start.

**Failed attempt.** The first fix kept settings that named the ledger's history. An independent model-run test showed that a history which a8c4d8d began has no identifier: a confirmed cap of $100 went back to $400.

**Rejected.** Taking two absent identifiers for equal lets another deployment's settings into the ledger. Giving an old history an identifier misses the backups from before it.

**A second fix**, for a directory whose identity is absent or damaged at the new binary's first start. Each version that an operator made with a8c4d8d records 32 bits of the digest of the admin token, under the
file's checksum, and every node has the accepted digests. A match now counts as the deployment's name. On the stored data of a8c4d8d, a restore had reverted a cap of $300 to $250, and now keeps it.

**Still open** as `upgrade-without-identity` for settings of 977fe45, a version that steer made itself, or one whose token has been retired. Every other byte of such a file can be the same in a trial that used the same deployment file.
So a rule that takes the change back also takes the trial's cap and overrides into the ledger.

**Cost.** One field in the file. Two deployments that share an admin token take each other's older settings for their own if the identity is missing.

**Tests.** Seed 5621 in `failedPlans`, `TestSettingsOfNodesWithDamagedIdentitiesSurviveARestore`, `TestClusterRunsOnStoredData/damaged_identities`, and its subtests `damaged_identities_at_the_first_start` and `later_settings_of_a_trial`.
`TestEarlierSettingsFilesOfNodesWithDamagedIdentitiesSurviveARestore` is the expected failure `upgrade-without-identity`.

**Later.** [Witnesses and generations](../generations.md) closed what was still open.
