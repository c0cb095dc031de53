# A dead PoP counted as healthy after 90 s

An independent model-run test of the budget drained a dead PoP for 95 s, and joiners were then sent there.

**Cause.** The failing state expired if nobody probed.

**Fix.** Only a download ends it. So that an audience that cannot be moved still finds a recovery, an edge may send one joiner after 5 minutes without a probe.

**Cost.** With only passive players, a PoP returns after 5 minutes in place of 90 s.

[bans.md](../bans.md) has the rule that replaced this one.
