# The removal of a gate multiplied the ceilings too

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** An edge restarted gracefully, and 10 s later the removal of a gate was accepted. `committed_dollars` showed up to 17 times the cap and stayed above it for 72 s, the bitrate fell by 60%, and joiners waited.

**Cause.** The ledger multiplied each whole liability by the ratio of the highest rung to the lowest, including the reduced steps of the stopped process. The check of the change had counted only the floors.

**Fix.** A session without a gate costs the higher of its ceiling and its new floor. So that ratio applies only to the floors, in the ledger and in the edge's bound, as the check assumes.

On real processes, the same run then refused no join, kept 89% of the bitrate, and had one sample above the cap, of 668%.

**Cost.** `LedgerRecord.exposes_only_floors` is new; records without it apply as before.

**Still open** as `committed_during_rise`. In the ledger's model, this fix lowers the figure of the first seconds from 191% to 105% of the cap. Until an edge acknowledges the settings, it can give all its spare floors
to players with the whole ladder, and be cut off. So that liability is real, and omitting it from the figure would understate it. Counting it in the check would refuse the change on an idle cluster,
as a [failed attempt](costlier-gated-pop.md) showed. A change in two phases, which first withdraws the spare floors, was not built.

**Tests.** `TestAcceptedExposureOfAStoppedEdgeStaysWithinTheCap`, `TestCommittedSpendStaysWithinTheCapWhileEdgesInstallARise`.
