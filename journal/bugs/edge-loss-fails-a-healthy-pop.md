# After the death of the busiest edge, a healthy PoP counted as failing

**Open,** with no deterministic test.

**Found by** repeats of `TestLossOfEdgesCostsLittleBitrateInAnHourlyWindow` on a loaded machine: one run in seven kept 0.74 of its bitrate, against a limit of 0.92.

**Symptom.** After the rolling restart, one edge had nearly all modules. 1.3 s after its death, the viewers of a PoP that had answered every request were moved off it, and played the lowest two rungs for 12 s as arrivals.

**Probable cause,** from the record. The pop-agent drops an edge's observation after 1 s. The other two edges had one module there, and had seen three or four of the failovers that the test's players make at random.
Three failures that are as many as the progress are a failing PoP. The record does not have the observations themselves.
