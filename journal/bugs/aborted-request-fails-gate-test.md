# A player's own abort failed the gate's browser test

**Found by** a run of `.ci/run` on a loaded machine. `TestStockPlayersObeyTheGate` failed on a request that Shaka Player had closed after 11 ms.

**Cause.** The test took every request that was not served for a fault of the gate. nginx logs the status 0 for one that the gate held or refused, and 499 for a player's abort.

**Fix.** A 499 within 100 ms is no failure. An independent model-run review wrote that replacement.

**Test.** `TestOnlyAnImmediateAbortIsNoFailedRequest`.
