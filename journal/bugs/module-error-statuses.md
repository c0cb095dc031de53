# A 403 was not reported, and a 502 never reached the player

Found by an independent model-run test of real players.

**Symptom.** Players stalled on a PoP that refused everything. One subtitle segment with status 502 stalled Shaka Player, although it was told to ignore such failures.

**Cause.** The module took every 401 and 403 for a gate's refusal of the viewer, and retried every 5xx without end.

**Fix.** Refusals are reported, and retried for 10 s. A resource that fails while others are served goes to the player after 10 s, or 5 s if playback can do without it. Any status does after a minute.

**Cost.** An outage that answers with statuses for over a minute can now end in a fatal error, as it does without the module.

**Test.** `web/test/outages.test.js`.
