# An incomplete spend history was no error

Found by an independent model-run test of the operator's tools.

**Symptom.** `steer spend` printed no rows and exited with 0 when the only ledger that answered had lost its disk.

**Cause.** Any ledger answered from its own state, however far behind.

**Fix.** The leader answers, after a quorum has confirmed it, and not while it is halted.

**Cost.** The spend history cannot be read without a quorum, or between a restore and its resume.

**Test.** `TestRunningCluster/FreezeNeedsNoQuorum`.
