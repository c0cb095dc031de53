# An edge that restarted without the ledger cut its viewers to the lowest rung

**Found by** an earlier model-run test, which left it as a lead: 17 of 40 viewers fell.

**Symptom.** On real processes, 40 viewers played at 7800 kbit/s on two edges, under a cap that did not bind. All ledgers were killed, and 12 s later one edge restarted. Within 20 s, 2 to 19 of its 20 modules were at 365 kbit/s.
Standard players behind a gate fell too. Viewers who moved to the other edge lost nothing.

**Cause.** The new process has no money, but its predecessor has paid for each grant's reduced step, for 140 s. A renewal turned that step into a ceiling of 10 s, with a lower step after it, and `dropReducedStep` then removed that one.
Nobody could use the freed money, since such an edge admits no joiner. The rule that leaves grants alone held only for an edge's first 10 s, and only until the ceiling ended.

**Fix.** An edge without an allowance renews no grant that it cannot extend, unless it has to lower it. A cut that the guards require is now issued there even if the throttle is lower still; before, the session could keep its higher grant.

**Result.** In six runs, with kills and graceful stops, every viewer on that edge was one rung lower after 100 s, and none further.

**A regression.** An independent model-run review of this fix let standard players fail over to a costlier PoP with a gate. The edge left their grants alone, so that gate held them for over 2 minutes. Now no rule keeps a grant
while the player's gate awaits payment, which also covers the other rules that defer a renewal. In that case, the players got their first segment after 3 s.

**Failed attempt.** The same rule for an edge that uses its `prepaid_seats`. The kept charges then fill the allowance: with 50 or 100 seats, and 40 sessions, it admitted no joiner for 2 minutes.

**Open:** `restart-without-ledger`. After 140 s the paid steps end, and all those viewers were at the lowest rung. The edge cannot spend its predecessor's allowance, because that process may only be cut off. With seats, joiners have precedence over the steps.
A grant that has been cut or moved also loses its reduced step. Sending the viewers to a peer was not tried: the peer lacks the ledger too, and under a tight cap it would cut its own viewers for the rest of the outage.

**Cost.** None measured. One test compared a grant's nominal ceiling, and now compares the rung that the grant permits. A model that had not written that change checked it: it expects the same ceiling at the player, and also fails on an expired grant.

**Tests.** `TestRestartWithoutTheLedgerKeepsThePaidReducedSteps`, `TestLimitLowersAGrantAtAnEdgeWithoutAnAllowance`, `TestPrepaidSeatsAdmitJoinersBesideAdoptedSessions`,
`TestEdgeWithoutAnAllowancePaysForAFailoverToACostlierGate`.
