# After a clock that was ahead is corrected, a new server lists other URLs

**Found by** a model-run test of the fix for dates that step back.

**Symptom.** A packager's dates are 30 s ahead, and are corrected. A limit follows, and an edge restarts 40 s later. 10 listed segments change from 4,000 to 400 kbit/s.

**Cause.** A server moved a segment's end back to the next one's only if it was in the future at the server's first read. Doing so always changed the URLs after a correct clock stepped back, so that fix exchanged one case for its mirror.

**Fix.** The playlist and the present time do say which side of a step had the right clock. A segment was published no later than now less the media that follows it. If its date is over 3 s later than that, it was ahead, whenever a server first reads it.

**Cost.** Only a playlist whose dates step back pays a pass over its durations. One of the 100 recorded transcripts of the renderer changed.

**Open,** as `corrected-clock-of-a-stopped-stream`: time in which the packager publishes nothing makes that bound later. After a stop as long as the error, a new server sees what it would after a correct clock had stepped back, so only shared state could tell it.
An error of 3 to 5 s is within the bound's own variation of one segment.

**Tests.** `TestNewServerListsTheSameURIsAfterAClockThatWasAhead` and `TestNewServerListsTheSameURIsAfterTheDatesStepBack`, with a restart each second.
