# The module blamed a PoP for its gate's 429

A model-run review of the module found it. A session that exceeded its own bucket at a gate reported errors of the path.

**Cause.** A page could not tell that status from a CDN's own rate limit, which is an error of the path.

**Fix.** nginx and the Worker expose the header `Steer-Refusal`, and the module counts no 429 that has it. Other refusals still count, because a gate with a wrong key or map fails every viewer.

**Cost.** 15 bytes in each response. A request that the gate delays is still reported as late, since it has no headers yet.

**Tests.** `TestModuleReportsThe429OfACDNButNotThatOfAGate`, and `checkCommonBehavior` on both platforms.
