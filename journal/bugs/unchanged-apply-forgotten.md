# A file that changed nothing was forgotten

Found by an independent model-run test of the operator's tools.

**Symptom.** After `steer cap 900`, the operator put 900 in the file and applied it. A later edit back to 400 was ignored.

**Cause.** An apply with no difference committed nothing, so the last file still had 400.

**Fix.** A file that takes over the running cap or mode makes a version. That version is the only cost.

**Test.** `TestFileThatAdoptsTheRunningCapMakesAVersion`.
