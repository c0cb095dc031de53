# A partition gave an incident a false end

**Found by** an independent model-run test of the [fix for overlapping incidents](exchange-deletes-overlapping-incident.md). An edge was down for 70 s, and a ledger was cut off just before its return. All ledgers then listed 188 s.

**Cause.** To that ledger the edge stayed silent, and each such second made its record a little better observed. Before that fix, the record of the partition had deleted it.

**Fix.** A record notes whether most nodes reported throughout the 30 s before its last open second. For steer's own nodes, an end that such a ledger saw wins the exchange, unless the other record has a later fault.

**Failed attempts.** With only that last second, the end was still false in 1 run of 6, presumably because most nodes reconnected before the edge. Without that exception, a ledger that had been down during a relapse deleted it. Another independent model-run test found that.

**Rejected.** Counting no second of a minority. The ledger takes all nodes for live during the first 4 s of the partition, so its record would still lead.

**Cost.** The field `has_majority`. The ledger shows the incident as open while it is cut off.

**Tests.** `TestLedgerThatIsCutOffExtendsNoIncident`, `TestLedgerThatMissedARelapseDoesNotDeleteIt`.
