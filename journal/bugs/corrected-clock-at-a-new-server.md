# After a clock that was ahead is corrected, a new server lists other URLs

**Open.** Expected failure `corrected-clock-at-a-new-server`.

**Found by** a model-run test of the fix for dates that step back.

**Symptom.** A packager's dates are 30 s ahead, and are corrected. A limit follows, and an edge restarts 40 s later. 10 listed segments change from 4,000 to 400 kbit/s.

**Cause.** `listRecords` moves a segment's end back to the next one's only if it is in the future at the server's first read. Doing so always changed the URLs after a correct clock stepped back, so that fix exchanged one case for its mirror.
The playlist alone does not say which side of a step had the right clock. A fix probably needs the step in the shard's log.

**Test.** `TestNewServerListsTheSameURIsAfterAClockThatWasAhead`.
