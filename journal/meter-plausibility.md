# Judging meter readings

## Problem

The ledger took any fall of a byte counter, or any new epoch, for a restart from 0, and believed any rise. A 900 TB counter that read 0 once
was billed anew.

## Options

| Option | Result |
|---|---|
| Limit each increment to the PoP's capacity | An idle PoP could still book thousands of times its true bytes. Not enough alone. |
| Limit it to the edges' charges | The meter exists to show the bytes that no edge charged. Rejected. |
| A median of three readings | Delays every reading by a period, which is a minute for some CDNs. Rejected on paper. |
| Filter at the pop-agent | It forgets the last reading when it restarts, and a PoP's two agents could disagree. Rejected on paper. |
| At the ledger, a reading that the charges do not explain waits for the next; capacity bounds what is then billed | Chosen. A waiting reading is a missing one, which the ledger already covers with the charges. |

## Numbers

One bad reading at 30 s, 2,000 simulated viewers, judged at 150 s of a 5-minute window (`TestBadMeterReading…`, `TestCounterThatMovesForGood…`).

| Fault | Spend and bitrate, before | Now |
|---|---|---|
| A dip of 1 GB | +1.0%, -1.2% | Under 0.01% |
| 0 once | +27%, -13% | Under 0.01% |
| Doubled once | +26%, -11% | Under 0.01% |
| 10 GB too high once | +5.3%, -4.9% | Under 0.01% |
| 225 TB higher for good | 1.48 times the spend per bit | 1.014, as for a true reset |

The last figure is one PoP's charges for a buffer's length, which stand in for the reading that spans the jump.

A first version always booked at least a restarted counter's value. That overstated the spend by 41% in the test of a new counter that has passed the old
one, where no capacity was known. The value now counts only if a capacity confirms it.

## Not covered

Stuck counters and lasting jumps were first left out; see [bugs/stuck-meter.md](bugs/stuck-meter.md).
