# A decision that came late changed listed URLs

**Found by** a model-run test of pools and groups under load, on saturated cores: 45 of 11,005 segments changed in one run.

**Symptom.** After two lost or late batches, an edge listed a segment under the last ceiling, and then under a decision of the first of those batches. An edge that was paused or cut off did the same while the others had that decision.

**Cause.** An origin holds the last ceilings from 2.5 s after the end of the log that it has. The leader cancelled an undelivered decision only 2.5 s after its own time of effect, which is at least a period later.
An edge counted as isolated only after 3 s without a message, and not at all before its first tick after a pause.

**Fix.** An edge that is holding ignores such a decision until the leader has cancelled it, or has had the time to. It holds only if it has run and [been in a majority](minority-site-serves-old-ceilings.md) for the last 1.25 s, and otherwise answers 503.

A first attempt let the leader withhold a record that had committed late. That was redundant: edges already reject a batch whose nonce is over 1 s old, and it was the next batch that brought the decision.

**Cost.** After a gap of 3 s in a shard's batches, a cut can come up to 3.5 s later.

**Tests.** `TestShortLossOfBatchesChangesNoListedSegment`, `TestSlowCommitsChangeNoListedSegment`, `TestEdgeThatIsPausedOrCutOffChangesNoListedSegment`.

**Later runs** of that load, with 300 players on three shared cores. None of their violations was traced to a cause.

| Seed | Highest lag of the load | Changed segments | Cuts of two rungs without fresh data |
|---|---|---|---|
| 8201 | 15.4 s | 81 of 9,807 | 0 of 914 |
| 8202 | 12.6 s | 24 of 9,959 | 6 of 450 |
| 8203 | 13.7 s | 55 of 14,364 | No cases |
| 8204 | 1.9 s | 0 of 11,102 | 8 of 196; the first was a session's own ceiling, while all controllers were down |
| 8205 | 1.7 s | 4 of 9,811, all with the standby | 0 of 829 |

The load's process is also the packager, so its lag is an outage of the renditions. The runs precede [the fix for paused edges](paused-edge-replaces-rendition.md).
