# After an upgrade, the spend behind a late meter was below the bill for 3 s

**Found by** seed 241 of the seeded test of each PoP's sources of usage: 99.7% of the bill, after an upgrade from a8c4d8d beside a meter that was 30 s late.

**Cause.** The players still hold that release's ceilings, which no shard has sold, so nothing is charged for them.

**Fix.** The conversion charges one ceiling's length at the stored rate to each PoP whose readings are late, until they arrive. Charging every PoP left 2.6% more of the cap unspent in `TestUpgradeCarriesOverTheWindowsSpend`.

**Test.** `TestUpgradeBehindALateMeterCountsTheEarlierCeilings`.
