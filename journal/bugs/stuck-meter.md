# A stuck counter refunded spent money, and a false jump was billed

**Found by** an independent model-run test of the budget. A stuck counter gave 139% of the cap, and one that is updated each minute 131%.

**Cause.** A zero increment was trusted. Any jump within 5 min at twice the capacity was trusted too, since a counter that is updated in batches looks like that.

**Fix.** A counter that stands still counts as missing while the edges report use, or still charge a PoP that was busy. Its next increment covers the whole stall. If
that lacks the bytes, the charges stay. A jump above the capacity needs a stall, or 5 min of charges, to explain it.

**Failed attempts.** Feeding stalls to the lag detector made a batched counter spend 57% of its first window; they now count only if the counter does not catch up.
Charges older than 125 s were pruned during a stall (106% on real processes). Keeping the charges only after 12 s let a lag of 7 s commit 101% in the fuzzer.
Spreading every increment over its stall misdated the first bytes of a PoP that had been down, so `steer spend` does that only for a backlog.

**Cost.** A PoP that really sends nothing for over 4 s, while its players stay, loses that time's money in that window. A false jump below 5 min of charges is still
billed. `MeterStall` is new in the log.

**Test.** `TestStuckCounterRefundsNothing`, `TestCounterThatResumesKeepsTheCap`, `TestCounterThatIsUpdatedInBatchesKeepsTheCap`,
`TestJumpAboveTheCapacityIsBilledOnlyAsABacklog`.
