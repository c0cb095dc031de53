# In a freeze, a change of a PoP's server lowered a ceiling for good

**Partly open,** as `former-edge-answers-a-gate`.

**Found by** a model-run test of the connectors. Polling viewers changed their edge, and about 10 s later their PoP's server. 10 to 18 of 30 fell one rung and stayed there. The script's period hits that moment far more often than real players would.

**Cause.** The new gate took a held announcement whose ceiling had just ended. Its reduced step then limited the edge's newest grant, which forbids a raise.

**Fix.** A change of edge [no longer announces a grant](adopted-sessions-flood-gates.md), and a gate skips an announced ceiling with under 2 s left. It asks an edge instead.

**What remains.** 1 to 3 of the 30 still fall, 6 to 8 s after the change. In the one that we traced, the former edge issued a stepped-down grant 13 ms after the present edge's renewal, so the gate took it for the newer one.
The gate had probably sent its first request, and then a renewal, to that edge, which still had the session.

**Tests.** `TestGateTakesNoAnnouncedCeilingThatIsEnding`, and the expected failure `TestFormerEdgeLeavesAGateToThePresentOne`, which shows only that answer. An edge already declines it for a Worker; we have not tried that for a self-run gate.
