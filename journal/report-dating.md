# Dating reports

## Problem

A player echoed an absolute time without saying whose clock had written it. Three heuristics guessed: an echo that had once been in the
future was remembered per session, a ceiling counted as expired until the edge had heard any peer, and so did one from over a second ahead.
The documented remainder was three holes, each reproduced in a test on the old code:

| Schedule | Result |
|---|---|
| Every node restarts 14 s later with its clock 14 s behind, without telemetry | 307 ceilings restored, as from 365 to 6,000 kbit/s |
| An edge is 12 s ahead, and its players' reports to a sibling take 12 s | 436 event batches dated 12 s too late |
| The gate has passed a segment, and the ceiling is then lowered | The core was told that the session held the old ceiling |

## Options

| Option | Result |
|---|---|
| Date only echoes of the edge's own clock | Every adopted ceiling counts as expired, so a failover without telemetry drops its viewers to the lowest rung. Not built. |
| The player reports its remaining hold | Compares no clocks, but a native player on content steering sends nothing but its URL, and the gate has only a token. It would be a second mechanism beside one for those. `ElapsedMs` cannot serve: it runs to the measurement, which is absent or old exactly when the lease is stale. Not built. |
| The player takes the minimum of both ceilings | Exact, but needs a change in every client. Not built. |
| Each time names its clock, and siblings pass on the clocks that their links have proven | Closes the first two holes on all input paths. When all edges restart at once, nobody knows the old clocks: the mean bitrate 2 s after a 100 ms restart was 1,721 kbit/s, against 4,266 before the change. |
| Pop-agents pass them on too, until an edge's first grant | 4,266 again. Chosen. |

A proof spans at most two links, so one constant of 750 ms covers every foreign clock, and the edge converts a report once, on entry.
The wallet had the same weakness, unnoticed: it took a fast issuer's ceiling as paid for as long as the clock was ahead. It now sees only
converted times.

The identifier has 21 bits because it rides above the time in the packed format, so a client that echoes and subtracts keeps working. In
the signed state it shares the field of `PollDueAt`, which became a 16-bit distance. A longer state would have invalidated six hours of
playback tokens, and needed a second SHA-256 block.

The gate's permit got its own report field, which only the wallet reads.

| Cost | Before | After |
|---|---|---|
| `stall_ratio` of `scenarios/bench/failover.yaml`, 30,000 viewers, mean of seeds 1 to 5 | 5.02e-6 | 4.98e-6 |
| `BenchmarkHandleReports`, five alternating runs on a loaded machine | 306 to 333 ns | 295 to 329 ns |

The thresholds in `role/clock.go` looked like part of the same problem, and are not. They decide when a restart would anchor a better
clock, and never read an echo.

## Found by reading the path again

| Bug | Fix |
|---|---|
| A new leader without a summary renewed its predecessor's leases, dated by the predecessor's clock. After the correction of a clock that was 12 s ahead, edges raised ceilings on telemetry over 15 s old. | It renews only within its own term. |
| A player counts a hold from its request and takes a reply up to 1 s late, so it can step down 2 s before the edge expects. The reply restored the rung. | The edge compares with the rung 2 s ahead. 1,000 random seeds do not find this, so the test is scripted. |
| A steering reply without a new ceiling repeated the old one with the hold that a slow clock computed. | The state is converted first, also when the request is shed. |
| A token from a fast clock outranked every later directive at the gate, and its move exempted arrivals from the count. | Converted, and a move in the future is no move. |
| A second request with the token, or a repeated anonymous one, showed an earlier ceiling or none. | It holds the last one issued. |

The oracle had missed the first two holes because it believed the echoed ceiling, and judged dates only by decisions. It now follows each
player's own schedule, and compares each event's date with the reports that its edge has had.

CMCD events and CDN logs still rest on their own assumptions. An event stream that is delayed by the same time from its start looks like a
slow player clock, and a log line is dated by the CDN.

## The cost of the 2 s margin

With one site of three cut off but still reached by its players (20,000 viewers, cap ratio 0.8), the margin lowered QoE from 1.98 to 1.85.
The first guess was that it defeats the rule that leaves an adopted session with its issuer's directive. It did, and that is fixed, but
QoE did not move. A trace of single sessions showed an older fault that the margin had only deepened. Without renewals a wallet's limit
falls. Its rate stayed 3% above the limit, so it extended no hold, all directives ran out, and stale ceilings cannot rise again: the edge
ended at 18% of its limit.

| Change, seeds 1 and 2 | QoE | Without the margin |
|---|---|---|
| None (after other work on the wallet) | 1.93, 1.93 | 2.13 (seed 1) |
| The throttle leads the limit by the 6 s until a lower ceiling counts | 2.08, 2.12 | 2.16, 2.16 |
| It aims at 94% of the limit, not 98.5% | 2.16, 2.17 | |
| Both. Shares from 89% to 96% give the same. At 94%, a test without a ledger spent only 88% of its cap. | 2.18, 2.18 | |
| The same, with 94% only while the rate is above the limit. Chosen. | 2.18, 2.18 | |

The throttle erred because its dither is fixed per session. Those that it rounds down leave their class when they cannot rise, and it
expects the same share of the others to follow. With all controllers and ledgers dead for 30 s under that cap, the mean bitrate now falls
from 3,568 to 3,165 kbit/s, where it fell to 506.

The same happened with renewals, at a window's end: the allowance falls there, and a ceiling with the short hold now steps down after one
missed extension. A [review](independent-check.md#review-of-the-test-changes-since-64c461b) found it behind a test whose window had been lengthened.
QoE of seeds 1 and 2, with 5,000 viewers in 2 regions, a 5-minute window at a `cap_ratio` of 0.8, and 90 s without telemetry:

| Version | All cohorts, across the end | One region, across the end | All cohorts, from 100 s |
|---|---|---|---|
| Before the clock identifiers | 2.14, 2.15 | 2.21, 2.21 | 2.23, 2.23 |
| With them | 1.88, 1.90 | 2.13, 2.10 | 2.22, 2.22 |
| The short hold is 2 s longer | 1.88, 1.91 | | 2.22, 2.22 |
| The throttle always leads | 2.19, 2.19 | | 2.21, 2.20, with 2% of the cap unspent |
| It leads in proportion to the stale reports. That includes a start, where the bitrate then dips by up to 59%. | 2.20, 2.20 | 2.21, 2.21 | 2.23, 2.22 |
| The same, only in a window's last 23 s. The limit falls about 45 s before the end. | 1.88, 1.90 | 2.13, 2.09 | 2.22, 2.22 |
| The same at any time, counting only cohorts that have been fresh. Chosen. | 2.20, 2.20 | 2.21, 2.21 | 2.22, 2.22 |

## Overrides on an empty disk

An edge that lost its disk while no ledger answered sent 57% of its prepaid joins to drained PoPs.

| Option | Result |
|---|---|
| The pop-agent grants no token for a drained PoP | Tokens are per PoP, and overrides are per cohort. Limits would still be lost. Not built. |
| Any node takes newer settings from any peer | A version that a restored ledger has lost would circulate until every node was stopped at once. Not built. |
| Only edges take them from peers, and from siblings only if they have heard no ledger. An edge ignores the grants of an agent with a newer version. | No join on a drained PoP. Chosen. |

An edge that cannot decode the newer version, as with an older binary, counts as caught up. Otherwise one bad change would stop all admission.
