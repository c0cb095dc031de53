# In shadow mode the module stayed on a dead PoP

Found by an independent model-run test of real players.

**Symptom.** Module players stalled for good where players without it failed over. A canary's control group and a freeze had the same fault.

**Cause.** The module leaves a PoP only when directed, and these sessions are never directed.

**Fix.** `X-MODE` tells the module. In a canary or freeze it asks for admission with its errors, and gets the next PoP. In shadow mode it moves and resumes unasked, at the floor.

**Cost.** In shadow mode, the headroom does not limit module players' failovers and resumptions.

**Test.** `TestFrozenModuleThatResumesAfterErrorsGetsAnotherPop`, and `web/test/outages.test.js`.
