# With one broken link, the status called a running node down

An independent model-run test of the operator's tools cut the link between one ledger and a controller, and restarted an aggregator.

**Symptom.** For as long as the link was cut, the other ledgers named the running aggregator in critical findings: 13 and 6 of 30 statuses.

**Cause.** They adopt the better observed incident of the ledger that is cut off. Each of its open entries became a finding with the whole incident's summary and worst severity, which include members that have recovered.

**Fix.** An open entry carries the present severity and text of its finding. An unconfirmed finding no longer rewrites the incident's summary.

**What stays.** The adopted finding, which is true, still lapses for some seconds between two exchanges. Renewing it at each one was rejected by reading: it would also keep members that the peer has since resolved.

**Cost.** Two optional fields in an incident's entries. Stored incidents without them open as before.

**Tests.** `TestAdoptedFindingDescribesOnlyWhatIsStillOpen`.
