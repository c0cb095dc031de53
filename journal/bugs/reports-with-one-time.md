# Of several readings with one `at_ms`, only the first was kept

**Found by** an independent model-run test of the connectors. Six late readings in one request were all accepted, and their 3 GB never appeared in the spend.

**Cause.** The pop-agent took any report with the previous one's `at_ms` for a repeat.

**Fix.** It is a repeat only if `metered_at_ms` is equal too. The ledger sorts the readings.

**Cost.** None is known.

**Test.** `TestReportsWithOneTimeKeepAllTheirReadings`.
