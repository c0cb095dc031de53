# Joiners that retried together are refused again (open)

**Found by** `steer fuzz`, seeds 42665 and 206787: an edge refused every joiner of one region for 12 to 14 s, while it had money and a PoP had headroom.

**Cause.** About 100 joiners retried at one instant every 2 s. The edge asked for tokens for one interval of 250 ms after each refusal, and then kept only one in demand. It had returned the rest before the retry, and another region's joiners took its small stock each time.

**Attempt.** In `buildRequest`, the demand stays at the highest number of shortages between two requests, for two report intervals. Both seeds then pass.

**Cost.** If those sessions do not return, their tokens are unused for up to 4 s. That had been the reason to reject this fix on paper, since failovers may need them. Six runs with 5,000 viewers show no such loss:

| Field scenario, seeds 1 to 3 | Excess stalls before, ppm | After | Refused joins before, % | After |
|---|---|---|---|---|
| `provider-outage` | 961, 287, 284 | 1,020, 257, 265 | 2.24, 2.00, 1.55 | 2.15, 1.82, 1.55 |
| `herd` | 97, 50, 85 | 75, 46, 72 | 0 | 0 |

**Why it is not in the product.** It changes the course of every run with a shortage. The whole-cluster tests of headroom and joins pass, but most others, and most pinned seeds, were not run with it. Unlike [the first attempt](burst-of-joins.md), its demand falls again during a lasting shortage.

**Test.** `TestSimultaneousRetriesOfJoinersAreAdmitted`, as [`burst-of-joins`](burst-of-joins.md).

Fixed later, for joiners only, so that no evacuee's tokens are held for 4 s. See [the loss of a site](../site-in-outage.md).
