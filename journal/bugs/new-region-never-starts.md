# A region that was added while a controller was dead never started

**Found by** an independent model-run test of replication. Replacing the dead controller did not help.

**Cause.** The new shard's first voters included it. A first start needs every voter's answer, and only a running group can remove one.

**Fix.** While no answer shows an entry, a group starts without the voters that no longer host any group, if the others are a quorum. The rule for a group with an entry is unchanged.

**Cost.** One case is indistinguishable from this one: a group committed without one voter, which has never received an entry; the operator then removed a second, which does
not answer; and the third lost its disk. Two of three copies are gone in that case, and the group now starts again from its beginning instead of waiting.

**Tests.** `TestGroupThatNeverStartedStartsOnceItsDeadVoterIsReplaced`, `TestGroupWithAnEntryWaitsForItsReplacedVoter`, `TestRegionStartsOnceADeadControllerIsReplaced`.
