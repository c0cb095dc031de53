# Removed ledgers continue an outdated log (open)

**Found by** an independent model-run test of [the query for added ledgers](bug-outdated-file-hides-added-ledgers.md). The log forked before that fix too.

**Symptom.** ledger-1 was down while ledger-2 and ledger-3 were replaced. The successors stopped, and the original three started, the removed ones on old or empty disks. They continued the old log, and confirmed a change.

**Cause.** The other roles have revoked the removed ledgers, so their query times out. They recover on the answer of ledger-1, which then counts two recovered voters.

**Not tried.** A starting ledger could answer no probe until its own query has ended, and then none of a ledger that the later settings lack. That delays every recovery, and needs the full fault simulations.

**Test.** `TestRemovedLedgersDoNotContinueTheLogOfAnOutdatedOne` is the expected failure `removed-ledgers-continue-old-log`.
