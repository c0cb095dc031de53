# An idle cohort was refused for good

An independent model-run test of the edges found it after a drain, an expired pin and a replacement of the PoPs. A test of the operator's commands found it for
a pin to a premium PoP, and an ended limit also shortened manifests.

**Cause.** A held lease keeps the overrides under which it was planned, and was the only list of paths.

**Fix.** The edge adds the region's other PoPs at the held ceiling, drops a ceiling that an override set, and applies the present overrides. A joiner gets a
premium PoP if no standard one is allowed. The oracle fails if an edge refuses a cohort for 6 s with money and tokens.

**Cost.** None measured.

**Tests.** `TestJoinerOfAHeldLeaseGetsTheCheapestTierThatTheOverridesAllow`, `TestPremiumPinMovesNoPlayingSessionOfAHeldLease`,
`TestManifestOfAHeldLeaseFollowsThePresentLimit`.
