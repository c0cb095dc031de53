# A ledger that missed a PoP's failure ended its incident again and again

**Found by** an independent model-run test of the operator's tools: 86 to 98 of 240 answers were wrong.

**Symptom.** A PoP fell silent and was drained. A ledger that was down meanwhile, or started empty, showed a notice and an ended incident.

**Cause.** It took the silence for planned maintenance. From its peers' incident it adopted the start but not the severity, and a notice keeps no incident open.

**Fix.** It adopts the severity too, for the PoPs that the incident names. This has no cost.

**Test.** `TestLedgerThatMissedAnOutageOfADrainedPopAdoptsItsSeverity`.
