# While no edge answered, a gate readmitted paused viewers whose seats were sold

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** 90 of 100 viewers paused for 130 s, and 100 others joined. The 90 returned while the edges were down for 25 s. All played on, and the next window billed 1.20 to 1.27 times the cap.

**Cause.** A gate forgets a session whose floor has ended, so it took each return for a failover, which needs no edge. Once the edges were back, they gave those sessions no grant, but a session that plays on keeps its floor without one.

**Fix.** An admission without an edge is provisional. If the session's first grant has no floor, its next download is an arrival, as it would have been had an edge answered at once.

**Rejected.** Remembering ended sessions. A refused player would take another gate, and one that fails over to its earlier gate would be refused while no edge answers.

**Cost.** A passive player that has failed over while all edges restarted needs a seat afterwards, as one that fails over just after that restart already did. The floors that are served during the outage remain overhead.

**Tests.** `TestFirstEdgeToAnswerConfirmsOrEndsAnAdmissionWithoutAGrant`, `TestSessionThatHadAGrantPlaysOnWithoutANewFloor`.
