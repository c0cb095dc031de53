# The money of paused passive members was spent twice

**Found by** a sweep of simulated events with shared playlists.

**Symptom.** 60% of the audience paused for 2 min, behind a meter that was a minute late. The window of 5 min billed 109% of the cap.

**Cause.** The meter showed the pause, and the groups and modules got its money. It showed the return a minute late.

**Fix.** The weight at the recent peak of the metered spend stays reserved for 15 to 30 min, and is charged until the meter covers its time. A cut still makes room for joiners.

**Test.** `TestPausedPassiveMembersReturnWithinTheCap`.

**Cost.** Passive audiences under a binding cap play about 4% less in a match with a half-time break.
