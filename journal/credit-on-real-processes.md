# The credit budget on real processes

The tests of `test/promises` and the load tests were written for the edges' allowances. This is what changed when they ran on credit, on 4 shared cores.

## Spend in short windows

| Test | Allowances | Credit | Limit |
|---|---|---|---|
| `TestBillStaysJustWithinTheCapUnderFaults` | 0.960, 0.966 | 0.890 to 0.912 (4 runs) | 0.95, now 0.85 |
| `TestRestoreAndRollingRestartNearTheCap` | 0.871, 0.877 | 0.635 to 0.799 (5 runs) | 0.8, now an expected failure against 0.85, and at least 0.55 |

After a restore, the lost slices stay reserved to the window's end, which doubles the money that the pacing withholds, from 0.09 to 0.20 of a 4 min cap.
At these ratios the bill no longer shows an undercount, so the check `accounts` compares each status with the bill. It finds a planted undercount of 5% after 140 s.

## Joins without controllers and ledgers

Three tests tripled the audience at the start of that outage, and required a join 8 s later. That passed only if the edges held more seats than the
headroom admits in 8 s, about 205 for 177 viewers. They held 85 to 306, depending on the phase of the 30 s window.

| Option | Result |
|---|---|
| Spare seats of 2 times the audience, not 1.1 | 116 to 154 seats, against 85 to 125. Short windows fund only half of them. |
| Reuse the floor of a session that leaves | Not built: most players leave unannounced. |
| Reuse the floor of a silent session | Not built: it may play on at another edge, so that would create money. |

The shortage is now the known issue `few_seats_without_shards`. A test of its own requires a join 15 s into the outage.

## Fixes

| Cause | Before | After |
|---|---|---|
| The audience that played at the start counted as growth, and a rolling restart held the low target | 3,772 kbit/s | 4,206 kbit/s |
| A leader stopped before it had committed a reading | `steer spend` lacked 0.139 of a cap | 0.000 |
| Sessions counted twice after a restore, and cut the target to the lowest rung | 0.635 of the cap in one run of 4 | 0.799 in one run |
| A former supplier counted an edge's seats for 75 s | The status exceeded the cap in 7 of 100 fuzz seeds | 8 of 100, and mostly by less |

The last fix ends a long double count, but recounts of the floors remain. On real processes the status has still shown 1.22 of the cap, after all edges had paused.

## An hour of the match

`steer up` played the first 62 minutes of `scenarios/match.yaml`, with a pause of 6 minutes, for 1,000 viewers at 18c636d6. It refused 0.05% of the joins, stalled for
775 ppm of the time, and billed 71.1% of the cap.

## Two thin margins

**`TestGatedPlayersUnderFaults`** has taken 6 to 60 s to recover in 30 runs, and once 111 s of its 120. In one traced run of 51 s, the kill of all nodes at 170 s left the dead edges' seats reserved for 75 s. They then counted
as joiners' floors for 45 s more: a third of the cap's rate, until 291 s. With the silent floors, that leaves a window of 30 s enough for the required mean rung only near its end. So the recovery comes in steps of a window,
and the cause ends about 90 s after the nodes are ready. That is `repeated_kills_strand_credit`. The run of 111 s has no record.

**`TestRestoreAndRollingRestartNearTheCap`** billed 0.851 to 0.889 in 30 runs, and less the later the resume was. The lost slices stay reserved for 50 s after it, so almost half of the cap is left for the last minute, when most
viewers play the top rung. Of the rest, 6 to 7% is the tokens in the buckets and 2% the resume's bound of the spend. The trace also found [an audience that counted three times](bugs/resume-counts-audience-at-each-shard.md).
