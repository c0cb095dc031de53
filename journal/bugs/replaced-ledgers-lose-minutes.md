# Replacing the ledgers one at a time deleted the record of the export

**Found by** a model-run test of the operator's procedures. Each replacement took about 6 s, and the earlier minutes were gone afterwards.

**Cause.** A ledger first copied its peers' minutes 30 s after its start, and never those of a departing one. Neither its readiness nor a removal waited for that. Incidents had the same gap, of 5 s.

**Fix.** A ledger copies both at its start, before it is ready, and again from all ledgers whenever one departs. Its status has `lacks_records` until then, and the leader completes no ledger's removal meanwhile.

**Cost.** A ledger that starts beside an unresponsive peer is ready 3 s later, and one with an empty disk only after the copy. A removal stays pending while a ledger reaches no other's admin address.

**Tests.** `TestSuccessorHasTheMinutesOfALedgerWhoseRemovalIsComplete`, `TestRemovalOfALedgerWaitsUntilTheOthersHaveItsRecords`.
