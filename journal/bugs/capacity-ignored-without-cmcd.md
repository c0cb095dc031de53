# Passive players without CMCD overloaded a declared PoP

**Found by** a model-run test of shared playlists.

**Symptom.** 60 passive players without CMCD load two declared PoPs to 250% of `capacity_kbps`, with prompt logs and meters. The status calls both healthy, and shows only `telemetry_stale`.

**Cause.** `planPopGroups` takes the capacity from the plan's figures, and a shard has no plan without measurements. A log line without CMCD is none, and the meters' bytes are not read as load.

**Fix.** The ledger already estimates each PoP's members for the money, from their joins and the meters. Its replies now give that weight to the shards, which cut the groups to an equal share of 95% of the stated capacity, and raise them to 85%.
The edges' own counts would have covered only prompt logs.
With one threshold and the usual margin of 4%, a group changed its rung every few seconds, because the weight varies by 7% with the rungs of another shard.

At first the limit also applied beside a plan. A model-run test then found groups at 2,583 kbit/s on PoPs at 25% load, because 80 listeners of a radio channel weighed as much as viewers, and at 2,083 on 10%, because departed viewers still counted.
It now applies only without a plan, and the leader remembers the load that its last plan permitted, so that a loss of the telemetry cuts only for joiners. A new leader does not know that load.

**Cost.** Without a plan, both overestimates remain. With one, passive players behind late logs count only by the delays that the measured ones see. The table is from before that change. Cells are stalls in ppm / kbit/s / QoE of one seed of `match.yaml`, with 1,000 viewers on shared playlists.

| Cut to, raised to | Mixed players | Only passive ones | Those, with three times the cap |
|---|---|---|---|
| No such limit | 153 / 3,419 / 2.12 | 460 / 3,391 / 2.10 | 745 / 3,872 / 2.18 |
| 90%, 80% | 166 / 3,399 / 2.12 | 275 / 3,031 / 2.01 | 483 / 3,436 / 2.07 |
| **95%, 85%** | | 318 / 3,091 / 2.03 | 437 / 3,516 / 2.09 |
| 100%, 90% | | 348 / 3,155 / 2.04 | 495 / 3,607 / 2.12 |

A small audience's groups are uneven, so a cut to 100% would leave some PoPs above their capacity.

**Tests.** `TestDeclaredCapacityCutsGroups`, `TestOverstatedMembersCutNoGroupsThatHaveHadAPlan`.
