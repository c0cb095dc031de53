# CPU time in the simulator

Simulated nodes computed in zero time, so a ledger round that outlasts Raft's election timeout could not be seen.

`cluster.cpu_time_factors` charges a multiple of a role's thread CPU time to virtual time. Each message leaves at the time that its run has used so far, and the process is busy until the run's end.
Thread CPU time is used instead of elapsed time, which would charge a node for the machine's other work. Jobs that a real node runs in the background are not charged.

It is off by default, because a seed then no longer reproduces a run. The factors are by role: a simulated edge runs on one thread, without the network stack that is most of a real edge's cost.

With the budget of c799ea53, one run each on a busy machine:

| `scenarios/scale/` | Factor | Elections of the ledger | Mean kbit/s |
|---|---|---|---|
| `site-loss-without-ledger-small.yaml` | none | 0 | 3,866 |
| `site-loss-without-ledger-small.yaml` | 14 | 8 | 3,498 |
| `site-loss-without-ledger.yaml` | 1 | 63 | 3,080 |
