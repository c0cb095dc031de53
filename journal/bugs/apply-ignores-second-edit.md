# `steer settings apply` ignored an edit back to the shown cap

**Found by** an independent model-run test of the operator's tools. It was a gap in [an earlier fix](apply-ignores-edited-cap.md).

**Symptom.** The first file had a cap of $400, and a command set $100. A saved output of `steer settings show` was edited to $400, applied, edited back to $100, and applied again. That exited with 0, and
the cap stayed $400. The mode did the same.

**Cause.** A file is compared with the version that it names, unless another file has changed the cap since. That was judged by the last file's value, which was $400 before and after the first edit.

**Fix.** Each edit of a file's cap or mode raises that value's rank, and the rank decides. The second edit is now refused, or applies with `--if-version`.

**Test.** `TestEditBackToTheShownCapOrModeIsNotIgnored`.
