# The example backend forgot its fallback when a viewer of a pinned cohort joined

**Found by** a model-run test of the fix that made the fallback follow drains.

**Symptom.** A phone of a cohort that was pinned to a premium PoP joined, and then all edges died. Televisions got 503, although their standard PoP was healthy.

**Cause.** The backend took the absence of its PoP from any session's `pathways` for a drain. That list holds only for the session's cohort.

**Fix.** Only a session of the same cohort clears the fallback.

**Cost.** If no standard PoP is left, the fallback stays on the last one until its cohort has another joiner.

**Test.** `TestFallbackSurvivesThePathwaysOfAnotherCohort`.
