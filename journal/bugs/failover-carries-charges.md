# A change of leader carried a window's charges into the next

**Found by** an independent model-run test of the budget. With a CDN that has no meter, the next window spent 51 to 72% of its cap.

**Cause.** The log had one sum for each PoP, which the next leader restored as one interval across the boundary.

**Fix.** The log has a few dated intervals, split at the boundary. The same case now spends 93%.

Later runs of that case on a loaded machine spent 79.9 to 93.7% in 17 runs of eight commits, with no trend: one commit gave both 80.0 and 93.6%. The case requires 80%, so it fails now and then. The change of leader is not its cause: two runs with it spent 76 and 80%, and the control without it 78%.
The case starts half-way through a window with a whole cap, so its viewers play at twice the next window's pace. Their reduced steps are sold for 140 s into that window, and count as spend, since no meter refunds them:
a fifth of a window of 8 minutes. With a first window of 470 s, the same trigger spends 95%.

**Cost.** A few more numbers for each PoP every 10 s. Without meters, a change of leader still costs about 10 s of spend, for which the liabilities count.

**Test.** `TestChangeOfLeaderCarriesNoChargesIntoTheNextWindow`.
