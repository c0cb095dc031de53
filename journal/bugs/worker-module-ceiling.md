# A Worker held a module below its ceiling for 20 of every 30 s

An independent model-run test of real players found it, with no fault. The modules reported healthy PoPs as failing and changed between them. A freeze took them to the lowest rung.

**Cause.** A module's ceiling lasts 10 s. Its renewals reach a Worker by neither push nor cookie, and the Worker asked every 30 s. In a freeze, it took each late renewal for a raise.

**Fix.** Such a gate reads the session's newest grant 2 s before the ceiling ends, and when the module requests a higher rendition. The request waits at most 0.5 s for that. The bucket has the
new rate from the grant's issue, as the module's own does. `ForbidsRaise` is left to the edge, which knows the ceiling that the module holds. The finder's cases now play the top rung, also in a freeze.

**Rejected.** A ceiling of 40 s for modules would still delay each raise at the gate, which the module reports as a slow PoP. Renewing more often would hide a token at two gates from
the edge, so the read renews nothing.

**Cost.** A Worker asks an edge every 4 to 10 s for a module above its floor, not every 30 s. A client that asks for more than its ceiling causes one such lookup a second.

**Tests.** `TestGateWithoutPushesKeepsTheCeilingOfAModule`, `TestGateWithoutPushesServesAModuleAboveItsCeilingOnlyAfterARaise`.
