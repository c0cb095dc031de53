# A short `policy.period` made healthy replicas look behind

**Found by** an independent model-run test of the operator's tools. At 100 ms, `shard_under_replicated` showed in up to 40 of 40 samples.

**Cause.** A replica could be 8 batches behind, but statuses are up to a second apart, which is 10 such batches. At a period of 5 s, a replica that was 40 s behind passed for current.

**Fix.** The limit is the number of batches in 8 s.

**Test.** `TestReplicaIsCurrentByItsDelayAtAnyPeriod`.
