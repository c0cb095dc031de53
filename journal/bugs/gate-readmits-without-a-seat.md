# While no edge answered, a gate readmitted paused viewers whose seats were sold (open)

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** 90 of 100 viewers paused for 130 s, and 100 others joined. The 90 returned while the edges were down for 25 s. All played on, and the next window billed 1.20 to 1.27 times the cap.

**Cause.** A gate forgets a session whose floor has ended, so it took each return for a failover, which needs no edge. Once the edges were back, they gave those sessions no grant, but a session that plays on keeps its floor without one.

**Tried, and undone (eb7d77ec).** An admission without an edge was provisional: if the session's first grant had no floor, its next download was an arrival. The case then billed 0.81.
But a second model-run test killed the edges for 30 s and failed one provider, with 4% of an hourly cap billed. Gates then stopped 17 of 60 viewers who had never paused, 12 of them for over 2 minutes, against none before.
A grant at the lowest rung keeps its floor for only 17 s, so after the outage those viewers looked idle, and the ledger still held their seats as silent ones. That was worse than this bug.

**Rejected.** Remembering ended sessions. A refused player would take another gate, and one that fails over to its earlier gate would be refused while no edge answers.

**What a fix needs.** The ledger must let a session that a gate has served throughout take back its silent floor without a seat.

**Test.** `TestPausedViewerWithoutASeatIsStoppedOnceAnEdgeAnswers`, as `gate_readmits_without_seat`.
