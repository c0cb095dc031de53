# An edge was unready for a better edge of another region

**Found by** a model-run test of readiness under random partitions.

**Symptom.** One edge served east, and another east and west. The second lost the controllers and failed `/readyz`, although it admitted west's joiners and west had no other edge.

**Cause.** A sibling with more roles counted if it shared any region.

**Fix.** Each region of the edge must have such a sibling, which also reaches that region's PoPs.

**Cost.** East's balancer keeps that edge, which then redirects east's players.

**Test.** `TestEdgeGivesWayOnlyIfEachOfItsRegionsHasABetterOne`.
