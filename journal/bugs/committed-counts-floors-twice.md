# Floors were committed twice after a restart of all edges

**Found by** a trial check in the fuzzer, after [the first fix of this figure](committed-above-cap.md).

**Symptom.** `committed_dollars` reached 159% of the cap in the ledger's model.

**Cause.** An adopted floor counted once only until its grant's reservation ended, but an unreachable issuer keeps it until the ledger releases it. A new process's
first commitment also repeated its prepaid seats.

**Fix.** An edge reports the adopted floors that its allowance does not cover yet. They count once, up to what the unreachable processes and the idle and expired floors
reserve. The prepaid seats count once until the process has an allowance. What both add to the spend so far, until a meter refunds it, counts once too. Allocation still counts all of them twice.

**Cost.** `AllowanceRequest.unfunded_adopted_rate` is new.

A trial check from the 20th second on then found the figure above 101% of the cap in 26 of 300 fuzz seeds, and at most at 142%; before the past spend counted once, it was 49 seeds. [Their causes](committed-counts-estimates-twice.md) were found later.

**Tests.** `TestCommittedSpendStaysWithinTheCapAfterAllEdgesRestart`, `TestCommittedSpendStaysWithinTheCapWhileNoAdoptionCompletes`.
