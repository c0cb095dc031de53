# An edit of the target reverted the cap

Found by an independent model-run test of the operator's tools.

**Symptom.** After `steer cap 100`, a file that changed only `target_dollars` put its cap of 400 in force.

**Cause.** Cap and target were compared with the last file as one text.

**Fix.** The cap keeps its running value unless the cap itself is edited. It has no cost.

**Test.** `TestEditOfTheTargetKeepsACapThatACommandSet`.
