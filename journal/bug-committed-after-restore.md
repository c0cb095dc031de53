# After a restore, the committed spend exceeds the cap for some seconds (open)

**Found by** an independent model-run test of the budget's fixes. One edge was paused for 6 s while the ledgers were lost. After `steer resume`, `committed_dollars` showed 127 to 130% of the cap for about 7 s, in 4 runs of 4.

**Cause.** Not traced. The floors that the peer had adopted probably count at both edges. No fix has been tried.

**Test.** None.
