# Incidents are grouped by provider, not by root cause (open)

**Found by** a model-run comparison of the incidents with post-mortem scenarios. A stall of the origin gave one incident for each provider.

**Failed attempt.** Requests to every provider that began to fail within 6 s of each other formed one incident, which was right for both stalls of `origin-stall`. On real processes, an independent
model-run test of the dashboard then got three or four overlapping incidents, with PoPs counted twice, in 3 of 6 outages. A little-used provider's finding comes seconds late, so findings on either
side of the limit got different categories, and the ledgers chose differently. That was worse, so the change is undone.

**Two faults of one provider** within a minute give one incident. No rule on the findings can separate them: `frozen-reports` is one congestion that lowers some PoPs' capacity
and stops others 30 s later, and two unrelated faults at those times give the same reports.

**Tests.** `TestStaggeredFailureOfAllProvidersGivesAtMostOneIncidentForEach`. `TestFailureOfAllProvidersAtOnceIsOneIncident` and `TestTwoFaultsOfOneProviderAreTwoIncidents` are the expected failures.
