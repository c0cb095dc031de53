# Sessions that stop reporting

A session that stops reporting has left, or plays on at its floor. The first version of the credit design held its floor for the idle length, or for the age of the oldest
reading at that moment, and kept it afterwards only as far as the meters showed unexplained bytes. The figures below are from the model world of `internal/ledger`. [A later change](#one-list-and-no-timeout) removed the timeouts.

## The problem

| Case | First version | Now |
|---|---|---|
| Silent players behind a meter with a reading every 1 to 7 min | bill up to 1.57 of the cap | within the cap |
| Their meter stops, or has never existed | 1.46 | within the cap for 20 min |
| Committed spend behind such a meter | up to 2.17 of the cap | within the cap |
| Passive players fall silent as their counter sticks | 0.14 of the bill counted | all |
| Silent modules fail over to a late meter | 0.57 counted | all |
| 50 joiners a second that never play, beside 1,000 viewers | 339 joins refused | none |
| 400 players fill their buffers at once | committed 1.32 of the cap at second 5 | 1.00 |

## The decision

- **A silent rate counts on its PoP until that meter has measured a later time** (`silence.go`). The wait ends after 20 min without a measurement. It is 5 min if the counter stands still
  and no report contradicts it, or if a gated PoP has never had a meter. Those players and departed ones give the ledger the same messages, so any wait fails one of the two.
- **The edges report only credit as sold,** and the ledger adds each PoP's floors. A dead edge's floors then do not count beside those of the sessions' new edges.
- **The offset jumps only to a level that has lasted 15 s** (`offset.go`). It used to jump to any excess beyond the noise, and then took minutes to forget a burst.
- **A joiner that never reports holds its floor for one gate ceiling,** not for the idle length. The edges report their departures, which separates the two.
- **An increment under two thirds of the reported use raises `meter_doubtful`,** and its shortfall counts until the next rise. It becomes final only if the counter stood still before.

## What failed

- Dividing the arrivals among the PoPs by their audiences. A PoP with a reading every 5 min collected the other region's joiners, and 15 of 40 viewers played. Arrivals now name their PoP.
- Subtracting all overhead from the held floors. That hid the joiners that had not reported yet, and billed 1.12 of the cap. Only its rise is subtracted.
- Lowering the offset whenever a PoP's reports grew without an arrival. A first report can precede its arrival, which halved a true offset behind a late meter: 1.11. The growth must now last 10 s.
- Keeping ended floors for the fast offset. Each burst of joiners reserved them again, and committed 1.11 of the cap. They follow its lowest recent value.
- Holding silent floors for the highest idle length of the last 40 to 80 s. An audience that had joined an empty system kept its floors for 4 min, and 125 of 200 successors played. It is 7 to 14 s.

## Lower limits of the spend

Credit leaves more of a cap unspent than allowances did. These lower limits of the tests changed. The upper ones did not.

| Test | Window | Earlier limit | Measured | Limit |
|---|---|---|---|---|
| `TestPacingSpendsTheCapEvenly` | 5 min | 0.98 | 0.954 | 0.94 |
| | 10 min | 0.983 | 0.957 | 0.94 |
| | 1 h | 0.997 | 0.979 | 0.92 |
| `TestLateMetersCostOnlyTheirDelay` | 20 min | 0.97 | 0.964 | 0.95 |
| `TestHourlyCapIsSpentUnderLateMeters` | 1 h | 0.98, and 0.97 with late meters | 0.970 and 0.967 | 0.92 |

## One list, and no timeout

The floors were then tracked twice, by their expiry for the whole audience and by PoP for the meters, and stacked bounds reconciled the two. Both lists ended with a timeout, which let the bill pass the cap.
One list now has, for each entry, its PoP, the time at which it fell silent, and the time until which it can resume. The total rises only by arrivals, or by a surplus that has lasted 10 s.
An entry is released when it cannot resume and the meters have measured a later time without its bytes. Floors that play on stay floors, and are not converted to overhead.

| Case, bill / cap | Before | Now | By |
|---|---|---|---|
| Silent players on a PoP that never had a meter | 1.46 | at most 1 | No timeout before `media_url_lifetime` |
| A cut-off edge moves them to a PoP without readings, and dies | 1.28 | at most 1 | The sessions of an unreachable edge wait for the readings of all PoPs. |
| Players without the module pause unreported, and hide their bytes | 1.25 | at most 1 | Floors that the meters have shown stay for 15 to 30 min, as far as manifests can hide them. |
| A gate is removed under paused passive players | above 1 | refused | The check uses the recent peak of the gated manifests. |
| Fuzz seeds 247, 1886 and 17573: stuck counters | bound up to 7% too low | pass | A lost first reading of a stall is taken from the baseline, and a stuck counter refunds no unattributed credit. |

`match.yaml`, seed 1, refuses 0.01% of the joins (0.03% before) and stalls 933 ppm (892), at the same bill.

What failed:

- Deleting the entries beyond the peak. Joiners that had not reported yet displaced real silent floors, which a later reading could not bring back: 1.03 and 1.08 of the cap. The peak now limits only what counts.
- Refunding no unattributed credit while any counter stood still. The last viewer of a premium PoP then held 0.4% of the cap after the loss of a site.
- Keeping floors for any positive offset. Passive players are such an offset, and 18 of 60 viewers played.
- Keeping floors whenever manifests could hide them. 42 of 60 viewers played beside ten standard players.
- Keeping them only while the meter showed less than the reports. The hidden bytes nearly cancel the overstated ones: 1.15.

### What no rule can fix

The ledger decides from its messages alone. If two worlds send the same messages, it admits the same joiners in both, so it either refuses joiners whom the cap pays for in one, or exceeds the cap in the other.

| The same messages come from | and from | The default |
|---|---|---|
| A sold-out audience that leaves a PoP without a meter | One that loses all edges and plays on | Refuses, and names the PoP. A meter is missing in both worlds, and posting one ends the wait. |
| An audience that leaves at once, with a true counter | One that loses all edges as its counter sticks | Admits after 5 min. The first world has no fault, and a refusal would last until someone played on that PoP, which needs a seat. The excess is at most the silent floors: 1.47. `reserve_worst_case` refuses. |
| Passive players that leave, and are replaced | Ones that pause, and return | Admits. Refusing is the lockout of [expiring credit](expiring-credit.md). The test bills 1.78. `reserve_worst_case` refuses. |
| Players without a gate whose requests succeed | The same players, until all requests fail or they cast | Admits, and cuts the others once a meter shows it. Retries bill 1.1 to 1.3; `reserve_worst_case` reserves them. Nothing reserves a cast. |
| Players that download a little less than they report | A counter whose lag has grown by 20 s | Trusts the counter. Reports err by as much within minutes, so a finding would name true meters. |
| A counter that is updated in batches, or a quiet PoP | One that jumps, or wraps between readings | Records what the counter shows. A wrap raises `meter_doubtful`. |
| Passive players that leave early in a gap of the readings | Ones that leave late, at a lower bitrate | Divides the bytes by time. Their sum is exact. |

## Logs as a meter

With only late logs, nothing was refunded: a trial on real processes spent half of its cap at the lowest rung. A provider's `log_delay` now declares its log complete up to a time.
The lines date the spend, and the ledger derives readings from them, which end the charges and measure the offsets. In 10 min windows, with segments at 0.7 of their grants and batches 60 to 90 s late:

| Option | Share of the cap spent |
|---|---|
| Logs only raise the spend | 0.66 |
| A counter of all lines so far, dated `log_delay` ago | 0.63. A batch fell into one second, and the offset took that for overhead of six times the spend. |
| A counter that is dated by its newest line, and applied `log_delay` later | 0.81. Chosen. |
| The same, but a log without lines never shows an idle PoP | A missing log then bills at most the cap, not 1.46. But a sold-out audience that left at once kept 99.5% of the cap, with no fault. Reverted. |
| A counter from the sampled lines' times | Not built. Late in an hour, 30 s have 68 of the 8,192 samples, an error of 12%. |
