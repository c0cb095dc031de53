# A change of the settings delayed the first fresh decisions

**Found by** `steer fuzz`, seed 19361, and seed 1957 once it appended a working PoP.

**Symptom.** The first fresh decisions came 5.3 s after the last fault.

**Cause.** An aggregator with a new window leaves the answer to the shard's other one for a report interval. It did so after each change of the settings too, which both get at once, so neither answered.

**Fix.** It waits only after its own start.

**Cost.** After a change of a region's PoPs or cohorts, a cohort that has yet to report is held for up to one report interval. Its lease used to be renewed.

**Tests.** `TestChangeOfSettingsDelaysNoSummary`, and seed 19361 in `failedPlans`.
