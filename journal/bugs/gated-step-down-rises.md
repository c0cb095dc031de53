# A standard player rose, or fell by several rungs, after an outage of its edge without fresh telemetry

**Found by** an independent model-run check of a real cluster's record, and again by a model-written load of 2,000 players whose edges were killed during losses of telemetry.

**Symptom.** A gated player that had obeyed `X-CEILING-HOLD-MS` rose from 365 to 3000 kbit/s. Ungated ones that had missed three polls lost two rungs, 5 and 7 times in two runs.

**Cause.** The reply told the player to go down a rung each second after 10 s, while its grant had one reduced step. An edge knows that time only to within 2.75 s, and not whether the player obeys.

**First attempt.** The edge assumed the fastest descent, and behind a gate the player's reported bitrate. That caused the cuts, and left the rise for a gated player that reports no bitrate.

**Fix.** For a player without the module, the hold lasts until the end of the reduced step, so the grant's rung is never above the player's, and at most one below. The estimate is deleted. No money depends on that hold: a gate
enforces the grant, and elsewhere the manifest's top is reserved.

**Cost.** While no edge answers, an obedient player asks its gate for one rung more than the grant permits, as other players do.

**Tests.** `TestStaleStandardPlayerNeverRisesAndLosesOneRungAfterAnOutageOfItsEdge` and `TestOnlyAStandardPlayerHoldsItsCeilingThroughTheReducedStep` replace the two tests of the estimate.
