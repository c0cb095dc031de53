# A reply released floors that no round had compared

**Found by** an independent model-run test on real processes with a slow disk, where the bill was up to 133% of the cap. In the ledger's model, 10 s of lost allowances gave 146%.

**Cause.** A round computed the share of the expired floors to keep from the requests of the edges that acknowledge their allowances. With none, that share was 0.
The reply applied it to each edge's newest request, so it released the floors of all players that reached no edge.

**Fix.** A reply releases only from the request that its round has compared.

**Test.** `TestLostAllowancesReleaseNoFloorsOfSilentPlayers`.
