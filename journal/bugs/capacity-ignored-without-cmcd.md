# Passive players without CMCD overload a declared PoP

**Open.** Expected failure `capacity_ignored_without_cmcd`.

**Found by** a model-run test of shared playlists.

**Symptom.** 60 passive players without CMCD load two declared PoPs to 250% of `capacity_kbps`, with prompt logs and meters. The status calls both healthy, and shows only `telemetry_stale`.

**Cause.** `planPopGroups` takes the capacity from the plan's figures, and a shard has no plan without measurements. A log line without CMCD is none, and the meters' bytes are not read as load.

**Test.** `TestDeclaredCapacityCutsGroups`. Standard players on the same PoPs are cut to 1,185 kbit/s, and passive ones keep 7,800. An assertion on stalls did not show the bug in the simulator.
