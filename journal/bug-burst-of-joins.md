# An idle edge refuses part of a burst of joins (open)

**Found by** the project's own load tests.

**Symptom.** Of 1,500 joiners at one instant, 1,026 are admitted, and the rest at their first retry.

**Cause.** An edge answers at once, from the tokens that it holds. The edges of a PoP share 60% of its undemanded headroom.

**Tried.** Sharing all of it admits those 1,500. Of 3,000 it admits 1,719, so it only moves the limit. It also leaves the pop-agent nothing for a new edge or a sudden demand, and fails `TestHazard17DuplicatedReturnGrantsNothingTwice`.

**Open.** Any edge may get the burst, and their tokens together must fit the headroom, so no division admits every burst. The edge would have to hold each request for a round trip to the pop-agent. That was not tried.

**Test.** `TestQuietEdgeAdmitsABurstThatTheCapAndTheHeadroomAllow`, as `burst-of-joins`.
