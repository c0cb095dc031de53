# An idle cohort admitted nobody after its neighbor was removed

An independent model-run test of the core let a cohort play on a neighbor's PoP, emptied it, and removed that neighbor. 120 of 120 joins were refused, although the region's own PoP was empty.

**Cause.** The held lease still gave the former neighbor's PoP all weight, and the edge had tokens for it from its other region. The dispatcher proposed that PoP each time, and the guard refused it.

**Fix.** `isReachable` requires a PoP of the session's region. That also covers moves, the search for a working path, and a fresh lease that precedes the change.

**Cost.** One binary search for each path that a join or move considers; not measured.

**Test.** `TestJoinerAvoidsALeasedPopThatHasLeftItsRegion`.
