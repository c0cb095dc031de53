# A module with over 1 s to each first byte changes its PoP again and again

An independent model-run test of the connectors found it. With 1.1 s of latency for each request and two idle PoPs, three players returned to their previous PoP 11 or 12 times in 60 s, in each of four runs.
They fell to the lowest rendition, and stalled for at most 1 s. With 0.7 s, none returned.

**Cause.** A request without a byte after 1 s is the edge's sign of a path that delivers nothing. The session's buffer then refills, so its move counts as a success, and no backoff grows.

**Attempt.** The edge refused a return while the request was no older than the last download on the present path. In the one run, the returns fell to 2, but the players stayed on the lowest rendition, and hls.js stalled for
51 s. That stall was not traced. An admission must arrive within 1 s, which no poll on that link does, so a player that once needs one may wait for good. The change was dropped.

**Rejected.** The module could subtract the wait that it has seen on both PoPs. The same wait is the queueing of an overloaded region, from which the edge learns to lower its ceilings.

**Test.** `TestSessionWithASlowFirstByteStaysOnAPathThatDelivers`, since replaced.

## Fixed in the module

The module allows each request the time to a first byte that its last two pathways have both had, up to 2 s. That wait no longer makes a request late, or counts in the age that it reports. A completed segment still reports its whole time, so
the edge still sees the queueing of an overloaded region, which was the reason for the rejection above. A failover from a hung PoP is unchanged, unless the previous PoP was slow too.

`TestModuleStaysOnAnOriginIfEachFirstByteIsSlow` and a case in `web/test/requests.test.js` replace the edge's test, whose report the module no longer sends.

## The bitrate

The edge still divided a segment's size by its whole time, so the lowest rendition measured the lowest rate, and no player rose. A completed segment now leaves that wait out too. A lower rendition makes as many requests,
so it shortens no wait, and an overloaded PoP still shows in the slow body and the falling buffer. hls.js, dash.js and Shaka Player then return to the top rendition with 1.3 s to each first byte.

**Cost.** After a failover from a hung PoP, the next one's own wait counts as common, so the edge sees only its transfer rate. That was not measured: the simulated PoPs have no queue before the first byte.

**Shaka Player's own estimate** still counted the wait: 1,250 to 1,430 kbit/s under a ceiling of 2,103. A player that had once stepped down stayed there, which failed the test in 1 of 2 runs, and left 3 of 16 players low after a minute.
The adapter now subtracts the wait from the time that it passes on, as it does an encoder's. In 14 runs, all 56 players then ended on the top rendition.
