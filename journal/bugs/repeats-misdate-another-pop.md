# Lines that were repeated under another PoP misdated that PoP's own

**Found by** the seeded test of each PoP's sources of usage, once it delivered lines under another PoP after a change of keys. `steer spend` showed 89 to 108% of a PoP's bill, in 8 seeds of 60.

**Cause.** The sum of a PoP's lines left out those that another PoP had first, but their division by time did not. That division fills a counter's gaps, gives a log's readings, and selects the prices.

**Fix.** `EstimateShareBefore` and `FindNewestTime` skip those lines. It costs a look-up for each sampled line.

**Tests.** `TestRepeatsOfAnotherPopDateNoBytes`, and the seeded test.
