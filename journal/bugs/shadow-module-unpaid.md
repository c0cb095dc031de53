# In shadow mode the module played without a reservation

Found by a model-run review of the budget's fixes, and shown in the tests below. No bill was measured.

**Symptom.** A module resumed after its floor reservation had expired, even if the edge refused it. It also failed over to a standard PoP that cost more than its floor paid for.
The cap's promise exempts only sessions that bring their own path.

**Cause.** The [fix of its failover](module-undirected-failover.md) let it act like a player without the module. But such a player's floor is reserved at its costliest
fallback, and until a gate or its URLs stop it.

**Fix.** The module resumes unasked only within its grant's last step. The edge sends `X-MODE: shadow` only if the grant's PoP costs at least as much as each listed one, and otherwise `undirected`.

**Rejected.** On paper: charging modules for their fallbacks in shadow mode. A change of mode would then raise every liability.

**Cost.** In those two cases a viewer in shadow mode waits for an edge, for headroom and for money.

**Tests.** `TestModuleInShadowModeAsksBeforeItTakesACostlierPop`, and `web/test/outages.test.js`.
