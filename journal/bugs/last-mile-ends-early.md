# A fault of the last mile ended a minute early in its incident

**Found by** `TestIncidentsMatchTheTrueEventsAtAnyAudience`, after a change of the players' intervals had given its seed another course.

**Symptom.** Five ISPs of a small region were slow from 200 to 400 s. Only the largest had a diagnosis, and its incident ended at 342 s.

**Cause.** Its download rate was compared with the mean of the undiagnosed ISPs, weighted by viewers. The other four slow ones were much of that mean, and the impaired ISP's baseline follows it.
The measured slowdown fell from 0.5 to below 0.15 during the fault.

**Fix.** The comparison is with the median ISP. In the same run, the slowdown then stays between 0.45 and 1.0, and is 0 after the repair. It costs nothing. It cannot help if most ISPs of a region share the fault.

**Test.** `TestUndiagnosedISPsThatShareAFaultDoNotHideItsSlowdown`.
