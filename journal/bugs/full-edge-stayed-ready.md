# A full edge looked healthy, and reset everyone

Found by a model-run test of the limits.

**Symptom.** Three members of a pool were full and one was empty. 150 of 200 new players were reset, as were 30 of 40 calls of the session API and the new connections of gates and logs. `/readyz` stayed 200, and there was no finding.

**Cause.** The limit of connections was known only to the code that accepts them, which reset each one before it knew whose it was.

**Fix.** [A full edge](../full-edge.md) gives way to a peer with room by the rule for any healthier peer, raises `edge_full`, and keeps a reserve of files in which it answers every request. No player and no call is now reset, behind HAProxy or nginx.

A model-run test of that fix found three more faults:

| Symptom | Cause | Fix |
|---|---|---|
| No member was ready for 11 s, and the balancer closed 21 of 48 joins | The only one with room was in its `--shutdown-delay`, where it is unready but not draining | An edge that is unready for any reason reports no room. None is ready for 1.5 s, and the manual's HAProxy, now with `fall 3 rise 1`, closed no join. |
| 10 of 10 players were redirected to a dead edge, and never returned | A redirection always named the next edge of the list | It names the next one that is known to have room. All 10 found it. |
| The viewers of a full member got 1,200 kbit/s in place of 4,000 | It left the chart's headless Service, and so the gates' list | That Service lists unready members. No pod has run it. |

**Cost.** The process's other files have 1,024 descriptors, not 2,048. A shed player pays a handshake for each poll until it reaches an edge with room.

**Tests.** `TestEdgeAtItsLimitEvictsAndThenIsUnreadyWhileAPeerHasRoom`, `TestFullEdgeGivesWayOnlyWhileAPeerHasRoom`, `TestFullEdgeStaysReadyBesideAWorsePeerWithRoom`, `TestUnreadyPeerHasNoRoom`, `TestRedirectionSkipsThePeersWithoutRoom`,
`TestFullNamedEdgeGivesWayToAPoolWithRoom`, `TestEdgeAboveItsLimitAnswersAFurtherPlayerOnceAndKeepsOtherClients`.
