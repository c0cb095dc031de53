# The ledgers deleted an incident that overlapped a longer one

**Found by** an independent model-run test of the operator's tools. While a controller was down, an edge failed for 25 s. Its incident then vanished from all ledgers but one, and from all after their rolling restart.

**Cause.** The two sides of a partition name different nodes, so the exchange took any two overlapping incidents of the control plane for the same, and kept the better observed one.

**Fix.** A record names the ledger that began it. Two records are the same incident only if they share a subject, or if one names the other's ledger as silent at the other's start.

**Cost.** The field `source`.

**Tests.** `TestExchangeKeepsAnIncidentThatOverlapsALongerOne`, `TestExchangeReplacesTheRecordOfALedgerThatRestartedInAPartition`.
