# After an outage of the shards, seats were committed twice

**Found by** repeats of `TestPromisesHoldOnRealProcessesUnderFaults` on a loaded machine. In one run of four, the first two rounds after the outage of all controllers and ledgers committed 1.026 and 1.031 of the cap.

**Cause,** from the audit log. One shard returned before the other two, and reported seats of 4% of the cap's rate that it had never had. Its edges had bought them from the others, whose accounts still had them.
The balance of seats and audience cancels such a rise, but it stopped at an audience of 0, and the audience was only half of that.

**Fix.** The balance may fall below 0 by the seats of the unreachable accounts. The double count stays reserved as overhead, so nothing more is sold.

**Cost.** None.

**Test.** `TestSeatsOfAnUnreachableAccountAreCommittedOnce`.
