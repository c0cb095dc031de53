# An empty cluster admitted nobody after a sold-out event

**Found by** an independent model-run test of [the fix for stuck counters](stuck-counter-without-reports.md), on real processes. That fix caused it.

**Symptom.** 88 modules filled the cap and left. A minute later, 0 of 60 joiners were admitted, although all meters were correct. It was enough that the players' last 12 s
were a pause, followed the end of the stream, or reached no edge. One paused tab per PoP did the same.

**Cause.** The reports did not end with the bytes, so the stall was unexplained, and `hasFailedMeter` held until the counter rose. The floors then stayed for
`budget.media_url_lifetime`, 24 h by default. Only a joiner could make the counter rise, and none fitted.

**Fix.** An unexplained stall is no failed meter: that part of the earlier fix is undone. In 32 runs of the ledger's model, with 4 endings, joiners are admitted at the same times as before it.

**Cost.** `TestCounterThatSticksUnderSilentPlayersKeepsTheirFloors` and `TestCounterThatReportsHaveContradictedKeepsTheFloorsOfSilentPlayers` are expected failures of
`stuck_counter_without_reports`, with a bill of 146% of the cap. That takes two faults at once: a stuck counter, and no report from any player on its PoP.

**Rejected.** Ignoring the reports of paused players covers one ending of three. In the other two, the ledger gets the same messages as from a stuck counter whose players fall silent.

**Unchanged.** After an abrupt end the counter looks stuck, so the floors wait for `spending.MaxMeterWait`. In the model, the next audience is complete up to 345 s after the last one has left.

**Test.** `TestFloorsReturnAfterASoldOutEvent`.
