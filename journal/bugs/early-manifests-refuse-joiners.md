# Early manifests take the money of later joiners (open)

**Found by** CI, in [the test of three channels](channel-test-intermittent.md). That test now declares `expected_viewers`, which hides the bug.

**Cause.** Joiners that have waited for a pop-agent's takeover are admitted together, before the ledger has seen any growth. Each gets a manifest for an equal share of the cap among too few viewers, and a manifest cannot change.

**Test.** `TestLateJoinersAreAdmittedAfterAnUndeclaredAudience` has the old audience in virtual time, as the expected failure `early_manifests_refuse_joiners`. 22 of 48 viewers wait until the end, at a bill of 0.58 of the cap.
Eight seeds with three lengths of the takeover left 35 to 52% waiting. Without the takeover, nobody waited for over 3 s.
