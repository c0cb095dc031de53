# The money that a window leaves unspent

In the field world a 10 min window spent 93% of a binding cap, and a 5 min window 88%. Where money binds, each 1% costs 0.01 of QoE.

## Where it was

The ledger's terms at a window's end, in seconds of spend (`field/steady`, 6,000 viewers):

| Term | Seconds |
|---|---|
| Charges above the use, on the half of the traffic whose meter is 60 s late | 11 |
| The tokens of those sessions, and of PoPs whose last reading is a second late | 9 |
| The tokens of all other sessions | 11 |
| The last grants, whose refund comes too late | 4 |
| Margins | 6 |

The third row should have been 6. The lag detector found a hidden lag of 5 s in two thirds of the meters that stated their true time, and the tokens of such a
PoP counted twice. The detector compared the meter with the use at the mean segment size, and took the difference for evidence.

## Attempts

`cap_ratio: 0.7`, a 5 min window, 3,000 viewers, seeds 1 to 3:

| Change | Share of the cap spent | Mean QoE | Lowest bitrate near the window's end, kbit/s |
|---|---|---|---|
| Before | 0.860 to 0.887 | 1.933 | 2,126 |
| A difference that segment sizes explain is no evidence, and no PoP's tokens count twice | 0.878 to 0.901 | 1.952 | 2,076 |
| Also no margin for large segments, and none for the reduced steps | 0.887 to 0.910 | 1.961 | 1,836 |

The second row is kept, with half of the margin for large segments. The third makes the bitrate dip as a window ends.

Three more changes were measured with 1,500 viewers and one seed, and not kept. Three of the five scenarios have 6 s segments and 30 s buffers.

| Change | QoE with 8 s buffers | With 30 s buffers | Why not |
|---|---|---|---|
| A bucket holds two of the largest segments, whatever the buffer | The same bucket | -0.017 to +0.008, for 1 to 5% more of the cap | Large segments are played lower as often as the money raises others. |
| A new bucket starts full at the ceiling's rate, and not at the floor's (not even paid for) | +0.002 | +0.004 to +0.030 | A gate that restarts would hand out unpaid tokens. |
| The tokens of late PoPs are credited at their charge, and not at their use | +0.003 to +0.009 | -0.010 to +0.006 | A session counts twice in the charges while it changes its edge. |

Where those scenarios spend under 80% of the cap, the cause is mostly an audience that leaves, or capacity.

## Estimated, and not built

- A bucket rate of 1.1 in place of 1.2 frees about 5 s, and plays 3% of the segments one rung lower, which costs as much.
- Lowering all ceilings in a window's last 8 s discards their tokens. It would gain 0.015 of QoE in a 10 min window, but every viewer would see the hour end.
- Modules could report their byte counts, which would refund 5 s of the first row. That is 0.14% of an hour, for a second source of truth about spend.

About 28 s follow from the promise itself, with a meter that is 60 s late.

## A small audience spent too little, and then too much

The pacer trusted its correction in proportion to the audience, and took the rest to be 1. With 640 viewers it stayed 0.9% below its own target, and the
bitrate climbed by 6.0% over an hour. The rest is now the correction's long-run mean, and the climb is 3.9%. With a time constant of 300 s in place of
1,000, two tests of killed edges fell just below their limits (0.9497 of 0.95, and 449 of 450).

## The order of the outage reserves

In `budget-partition`, the allowance falls by a third in the window's last 28 s, and joiners wait until the 40 s grants have ended. Reserving half of the
ceilings for a long outage before all of them for a short one raised QoE from 1.767 to 1.843, and cut the worst seed's stalls from 481 to 85 ppm (8,000
viewers, three seeds). It was not kept: a restore three minutes before a window's end then cost 33% of the bitrate in place of under 10%.
