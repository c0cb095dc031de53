# Early manifests took the money of later joiners

**Found by** CI, in [the test of three channels](channel-test-intermittent.md). That test now declares `expected_viewers`, which hides the bug.

**Cause.** Joiners that have waited for a pop-agent's takeover are admitted together, before the ledger has seen any growth. Each gets a manifest for an equal share of the cap among too few viewers, and a manifest cannot change.

22 of 48 viewers waited until the end, at a bill of 0.58 of the cap. The growth came only from the reports, which follow the arrivals by up to 2 s, and lack passive players.

**Fix.** The forecast for manifests also follows the growth of the arrivals. Nobody waits.

**Cost.** The later joiners of such a burst get the lowest rungs. The spare seats of the first second still go to whole manifests.

**Test.** `TestLateJoinersAreAdmittedAfterAnUndeclaredAudience`.
