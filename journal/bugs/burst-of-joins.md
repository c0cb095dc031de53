# An idle edge refuses part of a burst of joins (open)

**Found by** the project's own load tests.

**Symptom.** Of 1,500 joiners at one instant, 1,026 are admitted, and the rest at their first retry.

**Cause.** An edge answers at once, from the tokens that it holds. The edges of a PoP share 60% of its undemanded headroom.

**Tried.** Sharing all of it admits those 1,500. Of 3,000 it admits 1,719, so it only moves the limit. It also leaves the pop-agent nothing for a new edge or a sudden demand, and fails `TestHazard17DuplicatedReturnGrantsNothingTwice`.

**Tried for simultaneous retries.** An edge kept the largest demand of one request in place of one token, for as long as its shortage lasts. Seed 42665 then passes. With 5,000 viewers, `field/herd` stalled 0.0168% of the time in place of 0.0166%,
and two seeds of `field/provider-outage` refused 1.97 and 1.82% of the joins in place of 2.24 and 2.00%. It was not kept: the first burst is refused as before, that demand never falls during a lasting shortage, and three runs do not show what it takes from other edges' failovers.

**Open.** Any edge may get the burst, and their tokens together must fit the headroom, so no division admits every burst. The edge would have to hold each request for a round trip to the pop-agent. That was not tried.

**Test.** `TestQuietEdgeAdmitsABurstThatTheCapAndTheHeadroomAllow`, as `burst-of-joins`.

Fixed later: an edge keeps its refused joiners in demand until their retry, and the session API holds a join for a round trip. See [the loss of a site](../site-in-outage.md).
