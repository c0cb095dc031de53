# The tops of manifests

## The problem

On a CDN without a gate or shared playlists, the top of its manifest is the only limit of a standard or passive player, and it lasts for the whole session. Only 13 of 30 generated whole events met the goals, mostly
because their QoE was over 0.12 below that of `static` while a fifth to a half of the cap stayed unspent. A log of each joiner's top and its three limits showed four causes:

1. **A burst got the whole ladder.** The share counts at most four times the real audience, and the ledger learns of joiners a second late. In `match.yaml`, the first 520 viewers were offered nine times their share,
   and later joiners paid for that.
2. **A mean was used as a top.** Phones and slow lines stay below it, so the audience spent less. A factor of 0.8 came on top of that.
3. **The limit for capacity was half of the PoP's target.** A target ends where it limits nobody, so idle PoPs gave about 0.58 of the ladder's top. It also followed the price of money, which was then applied twice.
4. **A surge keeps what it got.** See the last section.

## Options

| Question | Option | Result |
|---|---|---|
| Spare capacity | Half of the PoP's steady target | The ratchet of cause 3: short manifests lower the demand curve, which lowers the target. |
| | In the planner, at least the region's capacity per expected viewer, halved (f2c549e9) | It helped only where the capacity is over 1.5 times the ladder's top, and repeated the ledger's forecast. Event 204 went from 0.38 below `static` to 0.30 above it across that and other changes. |
| | At the edge, 0.9 of the working standard capacity per expected viewer; half of the target only on a congested PoP | Chosen. It deleted the planner's part. |
| From a mean to a top | The ledger divides the share by spend / tops, and gives joiners the earlier players' surplus | Built, and dropped. It counts only the players that are on an ungated PoP now, and a run of large segments looks like full use. Its QoE was within 0.025 of the chosen option's in five events. |
| | The planner's demand curve, as for shared playlists | Not built. A session's own manifest bounds its reach in that curve. |
| | The edge keeps a histogram of what devices and lines reach | Chosen. It has no feedback loop, and does not depend on gates. |
| A burst | Always the share of `expected_viewers` | Rejected on paper. A trial with one viewer would get the lowest rung. |
| | An edge falls to that share once 16 times its recent joins would use up its seats | Chosen, for joiners on an ungated PoP. Applied to gated ones too, it gave standard players 0.6 of the modules' bitrate where a test requires 0.7. |
| A fast ramp | A minute of the present growth | It forecast three times the expected audience, and gave the whole ramp the lowest rung. Only the burst's whole ladders had hidden that. |
| | That growth ends at the expected audience, until 90% of it has arrived | Chosen. A ramp of 30 s with request fees went from 764 to over 1,400 kbit/s. |
| Shared playlists under a lowered cap | The tops' taper, to nothing | Every member fell to the lowest rung, because the reserve shows a cut late. |
| | A taper to 0.7 of the share | Chosen. |

## Results

`steer sim`, with 1,500 viewers in the generated events. Cells are stalls in ppm / kbit/s / QoE. The last two columns differ in the shares of money and of capacity. All are without the later changes to stalls.

| Event | `static` | 5a9f0395 | 0.92 and 0.9 | 1.0 and 1.1 |
|---|---|---|---|---|
| `match.yaml` | 2,939 / 3,915 / 2.18 | 892 / 3,444 / 2.14 | 941 / 3,540 / 2.14 | 1,367 / 3,708 / 2.18 |
| 202 | 431 / 2,189 / 1.92 | 294 / 1,942 / 1.73 | 418 / 2,060 / 1.84 | 421 / 2,141 / 1.87 |
| 207 | 695 / 7,502 / 2.64 | 419 / 5,904 / 2.45 | 480 / 6,288 / 2.51 | 488 / 6,403 / 2.52 |
| 210 | 3,685 / 3,081 / 2.06 | 3,040 / 2,369 / 1.87 | 3,049 / 2,756 / 1.99 | 3,152 / 2,808 / 2.00 |
| 213 | 261 / 2,440 / 1.66 | 49 / 2,305 / 1.51 | 41 / 2,241 / 1.56 | 48 / 2,304 / 1.59 |
| 216 | 379 / 2,332 / 1.91 | 288 / 2,415 / 1.71 | 232 / 2,325 / 1.81 | 569 / 2,429 / 1.82, 3.1% refused |
| 217 | 2,326 / 3,109 / 2.46 | 1,485 / 2,388 / 2.18 | 1,510 / 2,659 / 2.30 | 1,485 / 2,764 / 2.34 |
| 223 | 4,811 / 6,353 / 2.50 | 1,719 / 4,783 / 2.32 | 2,648 / 5,861 / 2.46 | 2,539 / 5,939 / 2.48 |
| 228 | 957 / 5,793 / 3.02 | 195 / 4,205 / 2.57 | 182 / 4,302 / 2.58 | |
| 229 | 1,909 / 4,376 / 2.56 | 381 / 3,894 / 2.40 | 404 / 3,939 / 2.42 | 433 / 3,941 / 2.42 |

The shares are now 0.95 and 0.9, at which the match has 937 / 3,558 / 2.15 (b014e648). The last column gains 0.02 of QoE, but stalls 45% more in the match and refuses a surge. Without any limit for capacity, the match had 30% more stalls for 0.04 of QoE.
The limit for capacity also applies to an audience that arrives at once: where all PoPs lose 60% of their capacity, that took the later stalls from 0.89% to 0.23%.

### Events that nothing was tuned on

Of seeds 301 to 320, 15 meet all goals; the earlier figure was 13 of 30 on other seeds. The build had the shares above and the changes to stalls, but not the rule for fast ramps or the final reserve for seats.
The means are 1,568 ppm, 3,621 kbit/s and a QoE of 2.141, against 1,688, 3,521 and 2.147. In 11 events the bitrate is at least that of `static`. No bill exceeds 97%.

| Event | Refused | Stalls, against `static` | QoE less that of `static` | Cause |
|---|---|---|---|---|
| 303 | 6.0% | 1,371 / 1,242 | -0.36 | Two surges triple the largest region while manifests spend 98% of the cap's rate |
| 315 | 17.6% | 10,691 / 3,125 | -0.34 | The same, at 100% |
| 307 | 0.02% | 10,586 / 4,744 | +0.07 | It stalls throughout, at 2,997 against 2,122 kbit/s. Not traced; probably the tops are too high for its capacity. |
| 318 | 0.7% | 122 / 28 | +0.01 | Not traced. It has no surge. |
| 320 | 0 | 31 / 137 | -0.18 | Not traced. All its PoPs have gates. |

So the longer tops have a cost: where the audience is all that was expected, they leave nothing for a surge. [A later study](unseen-load.md) traced 303, 307 and 315, and changed the shares to 0.9 and 0.85.

## What remains

- **The bitrate of `static` is out of reach where the cap binds.** It picks its top after seeing the bill, so its peak rate can be 1.05 of the cap's where the kickoff and the half-time save the rest. The ledger must fit the peak
  audience into every later window. Where the ladder is coarse, steer's mix of two tops wins instead, and then can stall more than `static` does at its lower rung.
- **A surge.** In event 228 the audience grows by 87% for two minutes. The 15% of the cap that is free pays those joiners about 1,000 kbit/s, and half of them stay, which costs 0.25 of QoE.
  More would bet on their departure, and commit more than the cap. Shared playlists do not have this problem.
