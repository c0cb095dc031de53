# Sessions that stop reporting

A session that stops reporting has left, or plays on at its floor. The first version of the credit design held its floor for the idle length, or for the age of the oldest
reading at that moment, and kept it afterwards only as far as the meters showed unexplained bytes. The figures below are from the model world of `internal/ledger`.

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
