# An export ignored a failed write

Found by an independent model-run test of the operator's tools.

**Symptom.** `steer spend` and `steer settings show` exited with 0 when their output went to a full disk.

**Cause.** The text printers return no error, and nothing else checked.

**Fix.** They print to a buffered writer, whose flush returns the first error. `steer audit verify` and `steer backup` return theirs too. It has no cost.

**Test.** `TestRunningCluster/AFailedWriteIsAnError`.
