# Two faults of a packager give a new server other URLs

**Open.** Expected failures `rendition-outage-at-one-server` and `sparse-dates-at-a-new-server`.

**Found by** model-run tests of shared playlists.

## An outage of one rendition

**Symptom.** The ceiling's rendition is missing for 8 s, and returns with those segments. A server that replaced it meanwhile keeps the replacement, and any other lists the rendition itself.

**Partial fix.** A server remembered the outage for each group and PoP, so it disagreed with the others on every group for which it had got no request. It now remembers it for each playlist.
In 150 seeds of the generated packager, less those with restarts or ends, and with three servers and four groups, the seeds with a changed URL fell from 39 to 19, and the changes from 18,198 to 7,946. Of the 19, nine have dates that repeat.
The splices of one playlist now run one at a time.

**Why the rest is open.** After the return, a new server reads the same playlists, sizes and decisions as if there had been no outage. So it lists the ceiling's rendition, and the others may list only that or nothing.
Listing nothing [stalls every player](playlist-of-stopped-rendition.md) until the encoder is back, which is worse. What remains is that an edge proposes each replacement to the shard's log, and waits for it. That is a new kind of record, and was not built.

**Tests.** `TestAllGroupsOfAServerListTheSameURIsAfterAnOutageOfOneRendition`, `TestNewServerListsTheSameURIsAfterAnOutageOfOneRendition`.

## One date in whole seconds

**Symptom.** If only the first segment has a date, in whole seconds, a segment's time varies by up to 1 s between reloads. A server keeps the first that it reads, and a new one reads another.

**Why it is open.** Two streams whose segments are 0.5 s apart can give a new server the same playlist, and need different URLs after one decision. So no function of the playlist is right for both.
A refusal would make the URLs stable, but takes all ceilings from a stream that follows them today, and with that the cap. One playlist also does not prove the fault: a packager with milliseconds may omit `.000`.

**Test.** `TestNewServerListsTheSameURIsForSparseDates`.
