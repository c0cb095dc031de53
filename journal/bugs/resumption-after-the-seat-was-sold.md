# Early joiners resumed without a seat after the ledger had sold it again

**Found by** an independent model-run tester, on real processes with gates and with modules.

**Symptom.** 100 viewers joined while their floors grew to 65% of the cap. 90 paused for 130 s, 100 others joined, and the 90 returned. With no fault, the bill was 117% of the cap.

**Cause.** An edge kept the latest idle time of all of a session's grants. One from when the audience was small lasted 20 min, but the ledger reserves a silent floor by its recent terms, here for 17 or 140 s.
An edge also kept the seat for as long as the credit of a reduced step, and ignored the shorter idle time of a peer's later grant.
The ledger had the converse error: it learns of a passive player's pause up to 60 s late, and reserved that by the terms of the last 7 s. A test of the fix billed 126% that way.

**Fix.** The idle time of the newest grant decides, whichever edge issued it. An edge tells the ledger of the passive players that fall silent with a longer one than the present terms.
Keeping the longest idle time of the last 63 s for all silent passive players instead refused 9.8% of the joins of `TestLargeSegmentsKeepNoFloorsOfTheUsualDepartures`.
The tester's cases bill 93% with gates and 92% with modules.

**Cost.** Where the audience takes over 45% of the cap, those viewers wait for a seat, as the later joiners did already.

**Tests.** `internal/edge/spendlimit/idle_test.go`, `TestViewersThatPauseBeforeASurgeKeepTheirSeats`.
