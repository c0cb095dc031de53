# A lowered cap stayed pending if only some providers shared their playlists

**Found by** a model-run test on real processes.

**Symptom.** After the cap was halved, the spend fell to 53% of it, but 122% stayed committed, and nobody could join. `steer cap` also named a lowest possible cap that was undercut 20 s later.

**Cause.** The peak of the manifests took the groups' cut for a pause, unless every manifest followed a group. The lowest cap priced the groups at their present rungs.

**Fix.** The peak and the pause leave out the members. The lowest cap has them at the lowest rung from 15 s on.

**Cost.** Beside other manifests, members that pause at the lowest rung are not reserved.

**Test.** `TestCutOfGroupsBesideOtherManifestsIsNoPause`: 89% committed after 50 s, not 153%.
