# A restore issued a lower epoch

Found by the fuzzer, seed 73348.

**Symptom.** All clocks ran 16 s fast while the controllers restarted. A restore under the corrected clocks then issued epoch 1893456017 after 1893456025, and the restarted edges applied it.

**Cause.** A recovered term and a resumed sequence skip to the Unix time and to nothing else. The edges' positions were only in memory, and a halted leader ignored them.

**Fix.** An edge stores its positions at each new epoch and every ten batches, fences by them after a restart, and reports them. A halted leader gives up a term that is not above
them. A resume waits for each edge of the region, and skips past their batch numbers. The record already had `skipped_to`, whose old values give the same replay. The stored
positions also show a rollback of all controllers after all edges have restarted, which went unnoticed.

**Rejected.** Storing before applying: each failover would wait for a sync, and an edge with a full disk would apply nothing. So an edge that loses power within a write of a new epoch still relies on the clock.

**Cost.** `positions.pb` on each edge, written about every 10 s in the background. A resume of a shard needs all its edges, as the ledger's did.

**Tests.** Seed 73348 in `failedPlans`, whole and reduced; `TestRestartedEdgesStillShowARollbackOfTheControllers`.
