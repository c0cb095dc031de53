# The partition test's headroom did not bind

**Found by** a model-run repetition of `TestPartitionedEdgesNearTheCap` at 415a4daf, in one run of four, beside about 20 other clusters on 32 cores.

**Symptom.** `checkArrivals` reported that no window used 0.7 of its headroom. The cluster `Floors` reached 0.69, against 0.83 to 0.95 in other runs. That condition keeps the check from passing vacuously. No promise was broken.

**Cause,** from the record of that run. The test left it to chance. The cap of `Floors` cannot pay for all viewers, so seats limit the joins, not the headroom of 100 arrivals for each standard PoP.
The largest bursts were 350 first joiners and 320 later ones. They spread over four PoPs, and half of them start only at the next multiple of 10 s. So the fullest window depended on where in those 10 s the seats arrived.
No steering was at fault: the first audience was admitted within 20 s, and the later refusals came with the audience near its limit of money.

**Fix.** The workload and all limits are unchanged up to the end of the second window. `Floors` then lowers each PoP's headroom to 20, and drains one provider for 20 s. A move needs no seat, and that provider has over 200 players.

`Floors` then passed 20 runs of 20, whose fullest windows used 0.85 to 1.00. A paused player can take a move without arriving.

**Cost.** The test takes about 25 s longer.
