# The committed spend counted the past twice

**Found by** [a trial check in the fuzzer](committed-counts-floors-twice.md).

**Symptom.** After a restart of all edges, `committed_dollars` rose to 131% of the cap at a change of leader in the ledger's model. A meter's reset gave 113% in seed 3.

**Causes.** Only the leader's memory had what two liabilities for the same sessions had added to the spend. And estimates that became final counted as metered, so they overruled the lower bound of the liabilities.

**Fix.** Each round records that overlap. A window records how far its final estimates exceeded the liabilities. The figure omits both, and allocation is unchanged.

**Rejected.** Letting no final estimate overrule the liabilities. It would hide as much of a backlog that proves an earlier refund wrong.

**Cost.** `Round.overlap` and `WindowSpend.overestimated_micros` are new in the log.

**Still open** as `committed_counts_estimates_twice`. Of the 27 seeds up to 300 that showed over 101%, 22 still did, and 12 with the fix for repeated restarts. The highest figure is 135%. These causes were traced:

| Seeds | Cause | Why it stays |
|---|---|---|
| 12, 127, 195 | A newly found lag replaces the readings of its time with charges and liabilities | Earlier refunds may have been wrong, so the bill can really reach more than the cap |
| 6 | Passive players leave a PoP with a late meter, and their fallback's meter shows them as uncharged spend | Until that meter arrives, they look like players that exceed their charges |
| 44 | An adopter stops too | [Its own issue](committed-after-repeated-restarts.md) |

**Tests.** `TestCommittedSpendStaysWithinTheCapWhileNoAdoptionCompletes`, `TestPassivePlayersThatLeaveALateMeterAreCommittedOnce`.
