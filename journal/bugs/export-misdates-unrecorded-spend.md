# The export charged a window's earlier spend to later viewers

**Found by** a model-run test of restores and upgrades. A minute's `apportioned` bytes were 185% of the true ones after a restore, and 245% after the upgrade.

**Cause.** The minutes before the first record had no weight, so the recorded ones got the whole window.

**Fix.** Those minutes get, as `unattributed`, the bytes that the recorded bitrates do not explain. They start no earlier than the deployment. The first record's rate was no option: a window can be idle for 59 minutes before it.

**Cost.** In such a window, the overhead and the unseen viewers of the recorded minutes are dated too early.

**Test.** `TestSpendBeforeTheFirstRecordIsUnattributed`.
