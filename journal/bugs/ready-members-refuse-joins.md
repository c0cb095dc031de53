# Ready members that lacked a pop-agent refused every join

**Found by** a model-run test of the pools on real processes, in two runs of each case.

**Symptom.** One of two declared PoPs was drained, and two of three members lost their link to the other's pop-agent. Both stayed ready, answered every join with 429, and kept the connection, so a backend stayed with them.
If one of two members lost that link and the other its controllers, the only ready member admitted nobody, and the unready one admitted all.

**Cause.** The comparison counted drained PoPs, and ranked roles before PoPs, although a member with fewer roles can be the only one that admits. It was written twice, since the relays chose a best member by a ranking of their own.
`handleCreateSession` ignored the directive's `RedirectToPeer`.

**Fix.** The relays pass on each distinct state with its count, and `internal/edge/readiness.go` has the only rule: an edge is unready beside one that has all of its roles and allowed PoPs, and more. One without any working PoP gives way to a single such edge.
A refused join closes its connection if another edge may admit it, or gets 503 with `Steer-May-Decline`.

In the second case both members now stay ready. Making only the admitting one ready would send the CDNs' playlists and all players to an edge without leases.

**Cost.** In that second case a backend needs two tries on average. A relay's reply grows by one list of PoPs for each distinct state.

**Tests.** `TestMembersThatCanAdmitNobodyAreUnreadyBesideOneThatCan`, `TestMemberWithoutControllersStaysReadyWhileNoOtherCanAdmit`, `TestRefusedJoinLeavesAnEdgeWhoseSiblingMayAdmitIt`.
