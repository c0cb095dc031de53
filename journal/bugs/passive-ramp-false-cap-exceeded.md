# A ramp of passive members raised a false `cap_exceeded`

**Found by** a model-run test of the new money of the groups.

**Symptom.** 60 expected passive players joined in 6 s. For some seconds the forecast was 129% of the cap, with a critical finding, although they spent 89% of its rate.

**Cause.** The groups' change had added the unseen joiners to the growth that the pacer extends too.

**Fix.** Only the groups' own forecast uses them.

**Test.** `TestRampOfPassiveMembersRaisesNoForecastAboveTheCap`.

**Cost.** None.
