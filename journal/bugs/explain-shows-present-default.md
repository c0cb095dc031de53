# `steer explain --at` gave the present default as that of the past

**Found by** a model-run test of the operator's tools.

**Symptom.** For a cohort without a decision, the answer for one past time changed from two PoPs at 2,000 kbit/s to three at 6,000, after a PoP and a rung had been added.

**Cause.** The shard's log did not have the default, so the query built it from the present settings. For a log of holds alone, it took the device class's highest bitrate from there too.

**Fix.** A shard records both whenever they change. For the log of an earlier release, the answer has no paths, and says why.

**Tests.** `TestLogRecordsEachChangeOfTheDefaultsOnce`, `TestReadFindsTheDecisionInForceAndItsRecord`.

**Cost.** One more lease in each shard's snapshot, and in its first record after such a change.
