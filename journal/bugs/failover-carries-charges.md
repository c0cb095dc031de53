# A change of leader carried a window's charges into the next

**Found by** an independent model-run test of the budget. With a CDN that has no meter, the next window spent 51 to 72% of its cap.

**Cause.** The log had one sum for each PoP, which the next leader restored as one interval across the boundary.

**Fix.** The log has a few dated intervals, split at the boundary. The same case now spends 93%.

Later runs of that case on a loaded machine spent 79.9 to 93.7% in 17 runs of eight commits, with no trend: one commit gave both 80.0 and 93.6%. The case requires 80%, so it fails now and then. The cause of the spread was not traced.

**Cost.** A few more numbers for each PoP every 10 s. Without meters, a change of leader still costs about 10 s of spend, for which the liabilities count.

**Test.** `TestChangeOfLeaderCarriesNoChargesIntoTheNextWindow`.
