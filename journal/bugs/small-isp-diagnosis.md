# The last mile of a small ISP was called peering (partly open)

**Found by** a model's reading of the diagnosis, and then shown by the tests below.

**Cause.** The ISP's other links counted as evidence only from 5 viewers, even if all of fewer were slow.

**Fix.** Three slow viewers on the other links count too, as they do beside a provider's failed links. The scenarios of `internal/admin/incident` still name their faults.

**Still open.** If the ISP has no viewer on another provider, both faults slow exactly the same downloads, so no rule can tell them apart. One or two viewers there are no evidence,
because a viewer who has just left a failed link still counts as slow.

**Tests.** `TestLastMileOfASmallISPIsNotCalledPeering`. `TestLastMileOfAnISPWithOneProviderIsNotCalledPeering` is the expected failure.
