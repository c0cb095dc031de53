# A small passive audience was partly refused

**Found by** an independent model-run test of the budget, on real processes. With `expected_viewers` of 40, a cap of 3,500 kbit/s for each and 3 joins a second into an empty service, 28 and 31 were
admitted. So were 93 of 100, and all of 200 and of 1,000.

**Cause.** `computeViewerRate` limited the expected audience to four times the forecast, which starts near 0. The first joiners got the top rung's manifest, and their floors filled the cap.

**Fix.** The limit is at least 100 viewers. That only shortens manifests, and each still needs its floor reservation. In the simulation, at 3,150 kbit/s each, 33 of 40, 50 of 70, 85 of 100 and 138 of 140 were admitted; now all are.

**Cost.** An audience under 25 gets shorter manifests than before if `expected_viewers` is far higher and the cap is small.

**Failed attempts.** The ledger's test world admitted everyone in 24 combinations of size, rate and cap. Removing the limit also admitted everyone, but 100 viewers of an expected 1,000 then played at 1,615 kbit/s in place of 5,051.

**Fuzz seed 19470** passes with these manifests, though `killed_edge_reservation` stays open. Its killed edges held 97% of the cap, which the oracle allows. The seed failed only because the prepaid seats,
which the oracle does not subtract, took two thirds of the rest. Another seed can fail in the same way.

**Test.** `TestSmallPassiveAudienceThatJoinsAnEmptyServiceIsAdmitted`.
