# A lowered cap stayed pending if only some providers shared their playlists

**Found by** a model-run test on real processes.

**Symptom.** After the cap was halved, the spend fell to 53% of it, but 122% stayed committed, and nobody could join. `steer cap` also named a lowest possible cap that was undercut 20 s later.

**Cause.** The peak of the manifests took the groups' cut for a pause, unless every manifest followed a group. The lowest cap priced the groups at their present rungs.

**Fix.** The peak leaves out the members, whose [pause](pause-reserve-lost.md) is reserved at the lowest rung. The lowest cap has them at the lowest rung from 15 s on.

**The case on real processes still commits 119%.** Most of its viewers on the provider without shared playlists had moved to the other one, and the peak keeps their manifests: 52 of those points.
They can return unasked, and would then spend up to 134% of the lowered cap, so it stays pending until that peak ends, after 15 to 30 min. That is the expected failure `moved_manifests_keep_a_cap_pending`.

**Test.** `TestCutOfGroupsBesideOtherManifestsIsNoPause`: 89% committed after 50 s, not 153%.
