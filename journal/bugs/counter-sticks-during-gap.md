# A counter that stuck during a gap refunded the whole gap

Found by `steer fuzz`, in seeds 11443, 17573, 18403, 23150, 34704 and 35517.

**Symptom.** The ledger's bound was up to 22% below the bill. In the ledger's model, a gap of 140 s left the counted spend at 70% of the bill.

**Causes.** The first reading after a gap, as after a change of leader, counted as complete up to its time. A stall began only there, although the counter had stuck earlier (23150).
And the first requests of restarted edges, which have no sessions yet, ended a stall as that of an idle PoP (18403).

**Fix.** While the edges report use, the refund of a gap of over 8 s and two periods stays counted until the counter rises again, the PoP is idle, or no second reading has come for 4 s.
The requests of a new edge process are evidence of an idle PoP only after two report intervals.

**Cost.** The refund of a gap comes one reading later.

**Failed attempts.** Dropping only a reading that equals its successor applied the last stale one for a round. Dropping all the equal readings spread the bytes of the gap over the stall, into another window of `steer spend` (seed 1281). Keeping them queued left those bytes out of `steer spend` for the whole stall (seed 1898).

**Tests.** `TestCounterThatSticksDuringAGapInItsReadingsRefundsNothing`, and both seeds in `failedPlans`.

## What remains

A lag that begins in the gap, a periodic meter and a reset escaped this fix, so [another one has replaced it](counter-lag-during-gap.md).

Seeds 11376 and 24690 [misdated the bytes of a gap](misdated-spend-of-gap.md).

Six seeds leave the edges too little money, and are tests of existing issues. In 4226, 5920 and 12366, one account has 65 to 84% of the cap after a restore with emptied edge disks. In 17362 and 19984, the floors of dead processes have about 80%.
4226 and 19984 have passed since. In 17362, the oracle also omits the prepaid seats, which take the money that it expects.
In 15186 the dead processes have only 19%. Each edge has had two short-lived predecessors, so it gets no reserves for a minute (`crashLoopLength`). It holds its whole demand for 30 s, and the oracle looks 49 s ahead.
