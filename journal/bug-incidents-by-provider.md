# Incidents are grouped by provider, not by root cause (partly open)

**Found by** a model-run comparison of the incidents with post-mortem scenarios. A stall of the origin gave one incident for each provider.

**Fix.** If requests to every provider begin to fail within 6 s of each other, that is one incident of the category `pops`. `origin-stall` at 15,000 viewers now gives one for each of its
two stalls, with the affected viewers within 1%.

**Still open.** Two faults of one provider within a minute give one incident. No rule on the findings can separate them: `frozen-reports` is one congestion that lowers some PoPs' capacity
and stops others 30 s later, and two unrelated faults at those times give the same reports. The incidents also stay apart if one provider has no viewers, and so no finding, or if the PoPs fall silent.

**Cost.** Independent failures of all providers within 6 s are merged.

**Tests.** `TestFailureOfAllProvidersAtOnceIsOneIncident`. `TestTwoFaultsOfOneProviderAreTwoIncidents` is the expected failure.
