# A gated player that had stepped down rose without fresh telemetry

An independent model-run check of a real cluster's record found it. The player had obeyed `X-CEILING-HOLD-MS` while it got no replies.

**Cause.** Behind a gate, the edge assumed that every player was on its grant's reduced step.

**Fix.** The edge lowers that to the bitrate that the player reports, but not below where stepping down would have taken it. Assuming the step-down
for all was rejected: it would cut players that ignore ceilings by several rungs. A player that reports no bitrate still counts as being on the
reduced step.

**Cost.** A stock player below its expired ceiling keeps its lower rung until telemetry is fresh.

**Tests.** `TestStaleCohortKeepsAGatedPlayerAtTheRungThatItPlays`.
