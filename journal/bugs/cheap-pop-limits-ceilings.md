# One cheap PoP limited the ceilings of all others

**Found by** a model-run test of the budget on real processes. With an unused PoP at 1/80 of the price in another region, viewers got 675 of 7,800 kbit/s under a cap that paid ten times the top rung.

**Cause.** The ledger's target is a bitrate at the lowest price, and it stays within the shards' bids. Those ended with the bitrate grid, at 51,200 kbit/s.

**Fix.** A bid goes on to the target that pays for the top rung on the shard's costliest PoP.

**Cost.** A bid has three more points for each doubling of the ratio of the prices beyond the grid.

**Test.** `TestBidReachesTheTargetThatPaysForTheTopRungBesideAFarCheaperPop`.
