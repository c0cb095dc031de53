# Shadow mode lifted the groups of playing members to the top rung

**Found by** a model-run test of the new money of the groups.

**Symptom.** The mode changed to shadow while the cap held the groups at a quarter of the top rung. The bill was 180 to 249% of the cap.

**Cause.** Shards set no ceiling in shadow mode, since a session that starts then gets no group. But the earlier sessions keep theirs, and their manifests have the whole ladder.

**Fix.** The mode no longer concerns the groups. They bind only the sessions whose tokens name one.

**Test.** `TestShadowModeKeepsEarlierMembersWithinTheCap`.

**Cost.** Earlier members keep their ceilings and limits in shadow mode. The simulator's reports do not say that a session lacks a group, so its edges take unsteered sessions on shared playlists for members.
