# A small passive audience is partly refused (open)

**Found by** an independent model-run test of the budget, on real processes. With `expected_viewers` of 40, a cap of 3,500 kbit/s for each and 3 joins a second into an empty service, 28 and 31 were
admitted. So were 93 of 100, and all of 200 and of 1,000.

**Likely cause,** from reading. `computeViewerRate` limits the expected audience to four times the forecast, which starts near 0. The first joiners get the top rung's manifest, and their floors fill the cap.

**Attempt.** The ledger's test world admitted everyone in 24 combinations of size, rate and cap, so there is no test yet, and removing that limit could not be judged.
