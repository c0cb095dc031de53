# The fault tests' module arrived long after its move

**Found by** `TestPartitionedEdgesNearTheCap/MixedPlayers`, in 1 run of 12: the arrivals of one window had 1.02 of a PoP's headroom in kbit/s.

**Cause.** That run's record was not kept. In each of six others, the same window had modules that an edge had moved while a gate held their request. The test's player waited for that request, and
arrived about 6 s after its admission token. Its arrival limit then ended within its first 10 s there, so it could count with the top rung. The real module aborts its requests at a move.

**Fix.** The test's module now starts on its new path at once, and the old request's result is still recorded. No check, limit, fault or seed has changed.

**Failed attempt.** Aborting the old request also ended the late arrivals, but an independent model-run review found that it hid the gates' refusals from the checks.

**Review.** A model that had not written the fix found it as strict. `#handleDirective` in `web/player/session.js` restarts all requests at a move. The old request is still billed and judged, and its segment no longer
fills the buffer, so the player downloads more. Three records had 91 requests that a later one overtook, one of them refused. Standard players still arrive late.
