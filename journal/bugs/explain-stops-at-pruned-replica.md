# steer explain denied a decision that another replica had

**Found by** a model's reading of the code, and then shown by the test below.

**Cause.** The ledger returned the first replica's 404. Each replica prunes its own log, and one that has caught up can have a gap.

**Fix.** It asks the other replicas too. The answer is 404 only if all lack the decision, and 502 if one of them did not answer.

**Cost.** A query for an absent decision reads every replica's log, and waits up to 3 s for each dead one.

**Test.** `TestDecisionIsAbsentOnlyIfEveryReplicaLacksIt`.
