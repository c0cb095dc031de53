# Passive players were assumed to leave as fast as those that report

**Found by** a model-run test of the budget on real processes. 30 passive players stayed beside standard players with sessions of 60 s, behind a meter that was 15 minutes late. The bill was 110% of the cap.

**Cause.** Until a meter reaches their time, only a model stands for passive players, and it applied the departure rate of the sessions that report.

**Fix.** An expected departure counts only once an arrival has replaced it, or a reading covers its time. So the unseen spend stays at its highest unmeasured value. The same case bills 96%.

**Option not built.** Counting every arrival until a reading shows its end. With sessions of 3 minutes that is five audiences, and the same messages come from an audience that does leave.
So a steady stream of passive joiners that stay much longer than the others is still undercounted, during the meter's first delay. That is the known issue `passive_stream_behind_late_meter`.

**Cost.** After passive players have left, their money is reserved and charged until the meter shows it, for at most 20 minutes, unless others replace them.

**Test.** `TestPassivePlayersThatOutstayTheOthersCountAsSpendUntilAReading`.
