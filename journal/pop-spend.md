# One PoP's spend from its counter, its logs and its estimates

## The problem

Three sources overlap. The ledger took the higher of a PoP's counter and its logs, and let the PoP's charges stand for the difference. Once an estimate became final, at a first reading, a reset or a resume,
it went into one number for the whole window. Later logs or readings of the same bytes then [counted again](bugs/estimates-and-logs-count-twice.md).

## The design

- A PoP's spend is the higher of its logs and its own bound plus its charges (`pop_spend.go`).
- A counter has gaps: before its first reading, at a reset, and in a stall without a backlog. Each gap keeps what has been counted for it, and its log lines raise that (`counter_gap.go`).
  A log that is a meter is one gap that grows with its readings, so it has no accounting of its own any more.
- A resume's bound beyond the replayed counters is an estimate for any PoP. Readings and lines from before the resume replace it, and add only what exceeds it.

## Options that were rejected

These were judged by reasoning, and not built.

| Option | Why not |
|---|---|
| Only a bound for each PoP, without gaps | It ends the double counts. But if logs take over from a counter, the higher of the two is half of the bill. |
| A resume's bound as refundable credit | That is refunded evenly by time, which can fall below the bill, and not at all while one PoP has no meter. |
| An upgrade as a resume, from the stored bound | It needs no old field. But nothing bounds the time of the upgrade, so a metered PoP's bytes of that time would replace the estimate of an unmetered one. |

## What remains

- A resume's estimate is replaced, but its excess is not refunded. In the tests, the counted spend is then up to 14% above the bill.
- That estimate can hide one PoP's overhead that only its logs show, up to the other PoPs' part of it.
- A counter that stands still for under 23 s and omits those bytes is taken for a failed PoP. Only logs then show them.
- If logs without `log_delay` begin where a counter ends for good, `steer spend` shows the higher of the two. The charges still bound the spend.

## The seeded test

`TestSpendCoversTheBillAndCountsEachByteOnce` draws eleven kinds of source for each of three PoPs, late readings and logs, upgrades, restores, retirements, outages of the ledger and repeated deliveries.
After a change of keys, every line arrives again under another PoP. Its first run on the new design found two faults in 40 seeds, both in `steer spend`:
a restore lost the gap before a first reading, and lines later than `log_delay` stayed outside any gap if their PoP then went idle.
Some hundred seeds found [a late counter's stall](bugs/late-stall-at-a-boundary.md), [a backlog in two windows](bugs/backlog-counts-in-two-windows.md), and a spend just under the bill after an upgrade: the stored bound plus the new liabilities had left out the time without a ledger.

The test at first allowed 0.98 to 1.01 of the bill. Its own changes of source lost up to a second of bytes, which no source showed, and that tolerance hid [a real loss](bugs/first-readings-overlap-logs.md).
The sources now overlap for 3 s, and `steer spend` must equal the bill to 1 in 100 million. The new change of keys found [misdated lines](bugs/repeats-misdate-another-pop.md), and 300 seeds [an omission of an upgrade](bugs/upgrade-omits-held-ceilings.md).
A PoP whose sources lack some of its bytes is only required not to exceed its bill there. The spend that enforces the cap must never be below the bill, and stays an upper bound.

## Leads that were tried

| Lead | Result |
|---|---|
| A reset after a gap counts logs twice | Confirmed and fixed |
| An upgrade drops `EdgeEstimate`, `displaced` and `disputed_micros` | Confirmed, and [fixed](bugs/upgrade-drops-unmetered-spend.md) |
| A replay of a8c4d8d's recovered settings halts the upgraded ledger | No: that release has no `is_recovered`, and the later ones halt on it as this one does. |
| Reports near 2^63 give negative bytes | Confirmed, and [fixed](bugs/reading-overflows-spend.md) |
| Without a meter, each ended edge's credit counts as spend | Confirmed at 5a9f0395 on real processes: 12 graceful replacements booked $35.94 for a bill of $0.013. The same script now books $0.0082 for $0.0078. |
| Frequent overrides block a change that raises costs | Confirmed at 5a9f0395: with an override every 2 s, 5 of 5 such changes were refused. Now none is. |
| Rotations with a gate and a reporter | Held: a provider's token, the directive key, the authority, and a new playback key. Limits applied, paused viewers resumed, and `steer spend` equalled the log to the byte. |
| A replica is added again on its retained volume | With a volume from before a restore it hung, which is [fixed](bugs/readded-replica-of-earlier-history.md). |
| A node with a full disk, and a sender that repeats a 503 | Both confirmed and [fixed](log-identity.md#leads). |
| Rotation of URL signing keys | Held in `TestConfigurationsVerifyEachScheme`, with real caches. |
| A real API server | Not tried again here. `.ci/helm` covers it. |
