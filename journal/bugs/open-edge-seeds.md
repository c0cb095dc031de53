# A simulated module rises across two edges

**Found by** `steer fuzz`, seed 17578, as a raise without the ledger.

**Cause.** The simulated balancer sends a socket's report to one edge, while another pushes a cut on the same socket. The module takes the cut, and then the first edge's renewal of its earlier ceiling.
By our reading of `connection.js`, the real module cannot: it has one socket, polls only while that is not open, and sends nothing on it while a poll is in flight. An edge pushes only after a socket's first report.

**No fix at the edge.** It gets the same report whether or not its peer has just pushed a cut, and without a renewal the ceiling expires.

**Tried.** The seed passes with either of two changes to the simulated module.

- It loses the later of two such directives. That was rejected, because it makes the simulated world more lenient.
- It applies `ForbidsRaise`, as a gate does. The real module would then have to do so too, with a new member in each reply. That half was not written. Its ceiling also falls without a directive, as at an unasked failover, and the rule must not keep it there.

**The real module.** `web/test/edge-changes.test.js` runs `connection.js` against edges that know only the state and the first report that they get. Each poll and each socket reaches another one, and replies, pushes and closes come at random.
No ceiling rose in 40 seeds. All 40 fail if the module may report on its socket while a poll is in flight. So the rule `ForbidsRaise` would change nothing in the real module, and was not added.

A trace of seed 42306 shows the same cause for both of its raises: a cut that one edge pushed, and 200 ms later the reply of another edge to a report of the same socket.

Seeds 8909, 9918, 22766 and 5470 failed at d626feb2 and now pass, with no fix aimed at them.

**Fix, in the simulator.** The balancer chose an edge when a report arrived, so one socket reached two edges. It now chooses when the player sends. A module that gets another edge closes its socket first, as a
real one must, and so loses the directives that were still on their way. A socket may still change its edge at every report, and no oracle has changed.

**Test.** `TestPollsAtRandomEdgesRaiseNoCeilingWithoutTheLedger`. Its seeds 42306 and 919 fail again if the module takes the directives of a closed socket.
