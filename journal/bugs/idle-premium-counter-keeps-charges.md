# An idle premium PoP's counter keeps the charges of a killed edge

**Open.** It fails `TestBillStaysJustWithinTheCapUnderFaults` intermittently, and has no test in virtual time yet.

**Found by** a model-run repetition of that test at 415a4daf. One run of 16 billed 0.813 of the cap, against a limit of 0.85. The eleven others that were read billed 0.93 to 0.95.

**Symptom.** An edge died at 183 s of a window of 240 s. The ledger's unattributed charges then grew to 22% of the cap, and were never refunded, although every meter reported promptly. The mean ceiling fell from rung index 3.1 to the lowest. No promise was broken.

**Probable cause,** from the ledger's records. One premium PoP had served 8 MB. Its counter stopped at 187 s, while a very small rate was still sold for it.
So the ledger took that counter for stuck, and kept the [issued money](issued-money-forgotten.md) of the dead edge, which could have been spent on any PoP, as spend beside the other PoPs' readings.

**Not tried.** The same faults before issued money counted as spent, and any fix.
