# An edited cap was ignored

Found by an independent model-run test of the operator's tools.

**Symptom.** After `steer cap 900`, an edit of the output of `steer settings show` back to 400 exited with 0, and the cap stayed 900. The mode behaved alike.

**Cause.** A value counted as edited only if it differed from the last file applied, which had 400.

**Fix.** A file that names its version is compared with that version, unless another file has changed the value since. It has no cost.

**Test.** `TestCapOfAShownVersionAppliesOnlyIfItIsEdited`.
