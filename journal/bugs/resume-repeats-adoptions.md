# A resume released the same adoptions twice

Found by the developer, with a build of the fuzzer that had five more graceful stops of edges in each seed.

**Symptom.** An edge restarted just before the ledger was restored from a backup. After the resume, its old account was empty, although four of its sessions had not been adopted.

**Cause.** The resume merges the edges' receipts. The stopped process's came from a round that had released the adoptions, and the adopters' from an earlier one, so they counted again.
The margin that a stopped edge kept before its [final request](committed-after-repeated-restarts.md) may have hidden this.

**Fix.** An adoption from before the resume releases nothing.

**Cost.** Those floors stay reserved until they expire.

**Test.** `TestAdoptionFromBeforeAResumeReleasesNothing`.
