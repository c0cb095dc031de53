# A late request released the floors of other edges

**Found by** a model-run review.

**Symptom.** With delayed or lost messages, the ledger's model admitted 240 viewers in place of 213. That took the margin for the retries of the players that reached no edge.

**Cause.** The floors to keep were divided in proportion to each edge's last request. A request from before the last reply still listed released floors, so the other edges got too small a share.

**Fix.** Only the requests that get a grant take part. They acknowledge the last allowance, and an edge applies a release only with a new one.

**Cost.** While some edges are late, the others keep their part too.

**Test.** `TestLateRequestsReleaseNoFloorsOfSilentPlayers`.
