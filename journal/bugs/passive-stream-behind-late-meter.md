# A stream of passive players outgrew the cap behind a late meter

**Found by** a model-run test of the budget.

**Symptom.** Passive joiners stayed, while the others left after 20 s. No meter had a reading, and the bill was 140% of the cap.

**Cause.** The passive players were assumed to leave as fast as the others, so each joiner got a share of the cap among too few viewers.

**Fix.** Without `expected_viewers`, [unconfirmed departures keep their share](../paused-manifests.md#a-stream-of-passive-players-behind-a-late-meter). The bill is 71%, and nobody is refused.

**Cost.** If those players do leave, manifests are too short until a meter shows it.

**Open.** An audience that outgrows its declaration is the expected failure `passive_stream_behind_late_meter`.

**Test.** `TestStreamOfPassivePlayersThatOutstayTheOthersStaysWithinTheCap`.
