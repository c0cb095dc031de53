# A killed edge kept money for manifests that it could never have admitted

**Found by** `TestPartlyGatedPlayersUnderFaults`, whose viewers had not recovered 2 minutes after the faults in two runs of seven, both on a loaded machine.

**Symptom.** An edge was paused, and its peers adopted half of its sessions. All nodes were killed just after it had resumed, before it had returned those floors. Its account then kept a
third of the cap until its media URLs had expired, although the peers paid for the same sessions.

**Cause.** Only the manifest limit of a dead edge outlasts its allowance. That limit grew with every refused joiner, to 216 units of rate, while the floors' allowance was 151. The edge adds no manifest
beyond the latter.

**Fix.** The limit is at most the granted floors, or the manifests that the edge has already issued. The edge enforces the limit itself, so the bound needs no new assumption.
Seven runs then recovered 72 to 103 s after all nodes were ready, against 83 to 103 s in seven earlier runs that passed. None had the late kill of the failed runs.

**Not fixed.** The ledger does not store an adoption from a running edge, so it cannot release it if that edge dies before returning the floor. That is part of `killed_edge_reservation`.

**Test.** `TestManifestLimitExceedsNeitherTheGrantedFloorsNorTheIssuedManifests`.
