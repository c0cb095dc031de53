# About one module in 400 lost two rungs without fresh data

**Found by** `TestCeilingsHoldWithoutTelemetryQuorumOrLedger`, on real processes. In the run that was traced, 5 of 2,202 sessions did, for two reasons. Neither was an unknown clock.

## Lost replies (2 of 5)

**Cause.** A ceiling lasts 10 s, so two lost replies in a row take a session to its reduced step. Without fresh data that became its new ceiling, again for 10 s, and the next such loss took another rung for good.

**Fix.** While a session may not rise, a ceiling that is already paid for beyond its usual length lasts as long as a reduced step. The rate that it reserves is that of the reduced step that it had.

**Cost.** A session that was cut in the 140 s before its data ended keeps a reserve for its present rung, and not for the one below. Each of its reports on a socket gets a directive.

**Failed attempt.** At first the reduced step of such a grant cost as much as its ceiling. Where the pool could not pay that, the session bought nothing, and one fell from the top rung to the lowest when its credit ended.

## A move in the first seconds of the outage (3 of 5)

**Cause.** The check was wrong. Those sessions were moved within 3 s of the shard's death, while their data was fresh and their budget confirmed. Their new PoP was recovering from congestion, and most of its sessions had the same rung.
They then held that decision.

**Fix.** For a move in those first 5 s, the check's reference becomes the rung of most sessions on the new PoP, if that is lower. A move that cuts further still counts.

**Wrong guesses.** We blamed the low first rung of a planned move, and then a drain's token for a low bitrate. Each was built, left two or three such sessions in a run, and was undone. The rungs of the PoP's other sessions then showed the cause.

**Test.** `TestRepeatedLossesOfRepliesLowerAHeldCeilingByOneRung`.
