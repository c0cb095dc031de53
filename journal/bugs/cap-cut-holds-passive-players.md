# A cut of the cap locked joiners out of a passive audience

**Found by** a model-run test of shared playlists.

**Symptom.** Minutes after a cut to 1,100 kbit/s for each viewer, all played 200, the cap was pending, and joiners got 429.

**Cause.** A passive player's seat kept the bitrate of its join until a meter showed less.

**Fix.** The ledger prices the count of unseen members at the rungs that the shards list, in every round.

**Test.** `TestLowerCapRepricesPassiveMembers` and `TestCutOfMembersBelowTheirCeilingStaysWithinTheCap`.

**Cost.** The saving is an estimate until a meter shows it. See [The money of ceiling groups](../group-money.md).
