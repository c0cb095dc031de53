# An adopter's commitment counted later than the issuer's release

**Found by** the ledger's property test, after an unrelated change had shifted its run. The liabilities were 75% of the grants for under a second.

**Cause.** A release counts from before its round, and a commitment counted only from after its request. An adopter without an allowance had nothing in between.

**Fix.** A commitment above the liability counts from the same time as the releases.

**Cost.** Up to 1.5 s of the adopted floors. Old rounds lack `dates_commitments_early`, and replay as before.

**Test.** `TestChannelsShareTheCapUnderRandomFaults`, seed 35 at the time.
