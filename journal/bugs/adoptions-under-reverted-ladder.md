# The ledger undercounted an edge that had missed a rise and its reversal

**Found by** `steer fuzz`, seed 39013: the peers of an edge reported 7% more for its sessions than it charged. An earlier reading took that for harmless, because the ledger scales the account for each rise.

**Cause.** Only the liability is scaled. `granted`, the allowance that the edge holds, is not, and a release took the adopters' higher costs out of it. That is right for an edge that then installs the
rise, and charges as much. An edge that gets the rise and its reversal as one version keeps the old charges. Its acknowledgement replaces the liability with `granted`, so until its next allowance it could spend
more than its account: 700 against 300 in the test, with a price that triples. If that allowance is lost in a further partition, the difference lasts, and can exceed the cap. No run has shown such a bill.

**Fix.** A release has the account's `rise_factor`, and lowers `granted` only by its rates divided by that factor.

**Rejected.**

- Rounding an adopted manifest's top down to the new ladder. It passes the oracle unchanged, but does nothing for prices. After any change of the ladder it also strands the difference in a killed edge's account, for the lifetime of the media URLs.
- An edge that gives up its allowance when it skips a version. It could then renew no ceiling while only its peers have the ledger.

**Cost.** One field in `Release`; records without it apply as before. An edge that returns during a rise keeps more of its old allowance reserved, for one round.

**What stays.** `checkKeptCharges` requires an edge's charges to cover the adopters' rates, less the rises after its present settings. An edge cannot do that for a version that it never gets, so seed 39013 still fails,
although the ledger no longer assumes it: `adoptions_under_reverted_ladder`. Commit 6f8354f8 let the check allow for skipped rises, and the seed passed. It was reverted, because it made the oracle more lenient.

**Tests.** `TestAccountCoversAnEdgeThatMissedARiseAndItsReversal` for the ledger; `TestChargesCoverTheAdoptionsUnderARevertedLadder` for what stays.
