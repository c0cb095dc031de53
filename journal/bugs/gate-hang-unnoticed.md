# A gated PoP that hung stayed healthy

An independent model-run test of the connectors found it. With its origin or its gate paused, every request timed out, and the PoP still got a third
of the joiners.

**Cause.** `pop.conf` took every request that a player gave up at the gate for the gate's own refusal.

**Fix.** When the gate starts to wait on purpose, it redirects nginx to `/_held/`, and answers there. Only a timeout in that location is a refusal. That alone changed nothing, because edges take 499 for a player that has left; one of 2 s or
more is now logged as 504. A
short timeout for the origin was rejected: it would break blocking playlist reloads, and miss a paused gate.

**Cost.** One more local request for an arrival or a delayed response, and a goroutine for each request. It needs the new `pop.conf`.

**Tests.** `TestNginxLogsATimeoutAsAnErrorUnlessTheGateHeldTheRequest`.
