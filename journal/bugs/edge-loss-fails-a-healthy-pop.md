# After the death of the busiest edge, a healthy PoP counted as failing

**Found by** repeats of `TestLossOfEdgesCostsLittleBitrateInAnHourlyWindow` on a loaded machine: one run in seven kept 0.74 of its bitrate, against a limit of 0.92.

**Symptom.** After the rolling restart, one edge had nearly all modules. 1.3 s after its death, the viewers of a PoP that had answered every request were moved off it, and played the lowest two rungs for 12 s as arrivals.

**Probable cause,** from the record. The pop-agent drops an edge's observation after 1 s. The other two edges had one module there, and had seen three or four of the failovers that the test's players make at random.
Three failures that are as many as the progress are a failing PoP. The record does not have the observations themselves.

**Fix.** Until the peers have adopted its sessions, a lost edge's progress still outweighs the failures that it had outweighed. Only new failures can then make a PoP fail.

**Cost.** A PoP that dies with an edge needs that many more failures for 3 s.

**Test.** `TestLossOfAnEdgeIsNoEvidenceOfAFailure` shows that mechanism. The real-time failure is too rare to show that it was the cause.
