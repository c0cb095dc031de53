# Passive joiners get no premium PoP when all standard ones are dead (a limit of the freshness promise)

**Found by** a simulation of a reported lead. 600 passive viewers lost their only standard provider. From 30 s later, every join was refused. If the dead PoPs repeated their last report, all
301 joiners were sent to them. With standard players in the audience, joiners got the premium PoPs.

**Cause.** A passive player reports through its PoP, so its cohort has no fresh telemetry, and `isEligible` and `limitMoveCost` allow no premium path.

**Tried.** `AllowsStandardPop` counted only the standard PoPs that are not failing and have spare headroom, so that a joiner gets the cheapest PoP that admits it.

| Dead PoPs | Before | With the change |
|---|---|---|
| Stop reporting | Every join is refused from about 3 s later. | Every joiner gets a premium PoP. The oracle finds 384 violations of freshness. |
| Repeat their last report | Every joiner gets a dead PoP. | The same. |

The change was not kept. It moves a cohort without data to four times the price, and no passive player can be moved back. The oracle and `test/promises` both forbid that, and would have had to be made more lenient.
To an edge, a PoP that has stopped reporting also looks like one whose pop-agents are cut off.

**A fresh lease does not last long enough.** With PoPs that post logs, the last lines arrive 2 s after the failure. No joiner got a premium PoP in that run either: the dead PoPs' last offers admitted them for over 5 s more.

**No fix keeps the promise.** A passive player reports only through a PoP that serves it. So the cohort has no fresh data until a joiner gets a premium PoP, and that first joiner is the forbidden rise of cost.
In the second row, the edge gets the same messages as from healthy PoPs without logs.

**What works.** After a drain of the dead PoPs, every joiner got a premium PoP within 5 s, in both rows and with no violation.

**Test.** `TestPassiveJoinersGetAPremiumPopOnlyAfterTheDrainOfTheDeadStandardOnes`.
