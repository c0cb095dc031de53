# When a gate's arrival counts

**Problem.** The pop-agent counts an admission in the windows of the next 1.25 s. The gate checked that deadline at its verdict, and nginx then fetched and sent the
file at any later time. With an origin that delays each `GET` by 3 s, 100 sessions got their first segment within 10 s at a headroom of 50.

| Option | Why not |
|---|---|
| Short proxy timeouts in nginx | They fail a slow origin for good, and do not bound a pause of nginx. |
| A deadline in the redirect, which nginx checks | The origin's delay comes after the check. |
| nginx logs each arrival to the gate by syslog | A lost datagram needs a timeout, and a pause can exceed any timeout. It also needs a new `pop.conf`. |
| The pop-agent counts an arrival until the gate confirms it | A second request for each arrival. A killed gate leaks headroom, and a takeover forgets the open arrivals. |
| **The gate relays the first segment** | Chosen. |

The gate opens the file, confirms the admission after the origin's first byte, and writes the response on a connection that nginx closes after sending. So the origin's
delay is before the check. If the close is late, the gate repeats the admission each second until it covers the close. A repeated admission counts only in new windows, and finds
room there, because the earlier windows contain every arrival that the later ones have. That holds for 10 s, so after 8 s without a repetition the gate admits nobody else.

**Wrong guesses.** The first draft confirmed the arrival inside `Serve`. A verdict that nginx never collected then used up the admission, and the player's retry counted nowhere.
nginx also closes its upstream connection before it flushes a small buffered response, so segments under 64 KiB are unbuffered.

**Result.** 50 of 50 with the slow origin. Also 50 in each of 21 runs that paused nginx or the gate for 4 to 14 s, with and without the slow origin. Before, three pauses of nginx alone gave 53, 57 and 63.

**Cost.** One segment for each arrival passes through the gate, on a connection of its own.

**What remains.** A segment that waits in a paused nginx while the PoP lowers its headroom arrives under the lower one. A gate that is paused for over 10 s repeats nothing, so other gates of
its PoP can use that headroom.

## Checks that were no arrivals

The pop-agent had a second answer, for a CDN that checks every request: a session that it had seen in the last 10 s was present, and got 204 uncounted. It cannot know whether the first
check led to a segment, so a client that retried got 204 at 24 s after a 10 s offer, and during takeovers. Testing the offer there would still have let a retry arrive uncounted, so
the answer is deleted: each check is an admission. `reuseAdmission` in the edge was suspected too. By reading, it keeps the first token's deadline or leaves the count to a gate.

**Tests.** `TestNginxSendsNoFirstSegmentAfterItsAdmissionExpired`, `TestFirstSegmentInAPausedNginxStaysCounted`, `TestUncountedArrivalBlocksAdmissionForAWindow`,
`TestRepeatedCheckIsRefusedOnceTheOfferHasExpired`.
