# A killed edge kept its spare floors for the URL lifetime

Found by an independent model-run test of the budget.

**Symptom.** After four kills of idle edges, with a lifetime of 6 h, joiners were refused long after the documented 20 min.

**Cause.** Any floor of the allowance could have gone to a manifest, so the ledger kept all of them.

**Fix.** An allowance has a separate limit for manifest floors, and only that outlasts it. The part that does not follow the audience is bounded at 10% of the cap over all dead edges; 120 kills strand 10.6% in the ledger's model.

**Rejected.** A fixed share of the free cap for each edge: a crash loop would have stranded all of it.

**Cost.** A burst of such joiners waits for a round. Without the ledger, an edge admits 40% more manifests than it has, plus that part. Grants and accounts have new fields; one without them keeps everything.

**Test.** `TestKilledEdgeKeepsOnlyItsManifestFloorsForTheURLLifetime`, `TestPausedUngatedPlayersOfAKilledEdgeStayCharged`.
