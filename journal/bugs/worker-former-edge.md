# A Worker kept renewing at a player's former edge

An independent model-run test of the connectors found it. After one reconnection, 40 viewers counted as 80 for good, and got a third less bitrate.

**Cause.** A Worker first asks the edge that answered last. That edge still had the session and saw no polls, so it decided as for a passive player, which kept the session there.

**Fix.** If a player can poll and its state is over 8 s old, the edge answers a Worker's `if_known` with 421. The Worker then finds the edge with the polls, or else returns to the same one.
The finder's case now counts 40 viewers, at the same bitrate.

**Cost.** For a standard player that never polls, each renewal takes one more request for each edge.

**Test.** `TestFormerEdgeOfAPlayerSendsAGateWithoutPushesToItsPeers`.
