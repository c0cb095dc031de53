# An expected surge cut groups that the cap paid for

**Found by** a model-run test of shared playlists.

**Symptom.** The first viewers fell from 1,600 to 340 kbit/s, although the cap paid for 175% of the top rung.

**Cause.** The groups left room for a minute of the present growth, as a manifest must.

**Fix.** They leave room for 15 s of it. The case still dips to 960 kbit/s for 11 s.

**Test.** `TestGroupsMakeRoomForASurge` and `TestGroupsHoldTheirCeilingsThroughAnExpectedRamp` bound both sides. Neither fails without the fix.

**Cost.** None measured.
