# A gate holds a failover past a player's timeout (open)

The tests with real players showed it: Shaka Player without the module fails, and its page starts a new session.

**Cause.** The PoP has no headroom for up to 10 s or longer, and the player makes few attempts.

**Fix.** None is possible at the gate. Serving the request would exceed the headroom, and an earlier error uses up the player's attempts sooner. Nor can a slow response keep the player waiting for good: a headroom can stay 0 for
longer than any player's timeouts.

**Cost.** None.

**Tests.** `TestFailoverWithoutHeadroomOutlastsNoPlayer`, an expected failure.
