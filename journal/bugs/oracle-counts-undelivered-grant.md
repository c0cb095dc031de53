# The oracle counted a grant that had reached no player

Found by `steer fuzz`, in seed 12113 of 25,000.

**Symptom.** The grants of an edge cost one floor more than its commitment.

**Cause.** The oracle. A request reached edge-1 after its player had timed out and taken a grant of edge-2. The player echoed that grant, so edge-1 returned the floor once edge-2 had reserved it.
The oracle took the late reply for the session's newest grant.

**Fix.** The oracle drops a grant when its player sends a report, over `ReplyTimeout` after that grant's issue, that echoes a grant of another edge.

**Why it is as strict.** The request precedes the grant, so by then the player no longer accepts the reply. Its echo shows that it has not taken it. No byte can be downloaded under such a grant, and all others count as before.

**Test.** The seed is in `failedPlans`. `TestFaultSimulationFindsEachPlantedBug` still finds the bugs in `spendlimit`.
