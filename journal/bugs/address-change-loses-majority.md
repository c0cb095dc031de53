# Wrong addresses for a majority of the ledgers were accepted

**Found by** an independent model-run test of the operator's tools. Nothing committed afterwards, not even the reversal.

**Cause.** The majority check compared only names, and an address takes effect at once.

**Fix.** Before such a change, the ledger's leader makes a TLS handshake with each voter of the affected groups, at the old and at the new addresses. It refuses a change
that leaves no majority and fewer voters than before. Counting changed addresses instead would miss two changes in a row, and refuse the correction of a wrong one.

**Cost.** Such a change waits up to 3 s for addresses that do not answer.

**Test.** `TestProceduresOnRealCluster/AddressesOfAMajorityDoNotChange`.
