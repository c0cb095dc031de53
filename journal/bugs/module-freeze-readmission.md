# In a freeze, a short fault made playing viewers wait for admission

Found by an independent model-run test of real players.

**Symptom.** After 3.5 s of status 503 from every PoP, 5 of 8 module players stalled for up to 29 s, at a headroom of 1.

**Cause.** The [failover of an undirected session](module-undirected-failover.md) gave up its admission to ask for another. It then sent no request, not even to its own PoP, where it was no arrival.

**Fix.** The session stays active and retries while it asks. A completed download ends the request for admission.

**Cost.** The edge renews no grant while the session asks. An admission that crosses the recovery still moves the player.

**Test.** `web/test/outages.test.js`.
