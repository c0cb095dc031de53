# With no edge, the lowest rung can arrive below real time

An independent model-run test of the connectors found it. With 1 s segments, a playlist of 1.6 kB and a constant 400 kbit/s under `peak_ratio: 1`, a player got
0.945 s of media per second. a8c4d8d gave 1.000, but nothing paid for its manifests.

**Cause.** Unless an edge [pays for them](unpaid-manifests.md), manifests and headers come out of the floor's rate, which is the rendition's peak and no more.

**Change.** Manifests are compressed from 1 KiB, not 4. The same player gets 0.970, and 1.009 with `peak_ratio: 1.04`, which reserves the bytes.

**Attempt.** A floor of at least the mean plus 32 kbit/s wherever a provider has a gate raised the reservation from 365 to 397 kbit/s, and failed four tests of the spend limiter.
It was dropped: with the default `peak_ratio`, a tight cap would admit 8% fewer viewers on any stream, and a valid file with `prepaid_seats` could become invalid.
Serving the bytes unpaid could exceed the cap. A full fix would add a session's measured overhead to its own floor reservation.

**Second attempt.** Adding only 14 kbit/s, and only in the edge's charge for a session on a gated PoP, raised the reservation to 379 kbit/s, or by 4%. It failed the four tests of the spend limiter
that expect 365. It was dropped, because it pays for no longer playlist or shorter segment, and the ledger would still price `prepaid_seats` at the old floor.

**Cost.** Compression of the shorter playlists was not timed.

**Tests.** `TestFloorWithSpareRatePlaysInRealTimeWithoutAnEdge`; `TestFloorWithoutSpareRatePlaysInRealTimeWithoutAnEdge` is an expected failure.

## Fixed as overhead

The budget now meters what no grant bounds. So if no edge answers, a gate grants the measured rate itself, within its stream map's limit, and a module charges no manifests. An edge with neither credit nor the ledger grants it unpaid.
`TestFloorPlaysInRealTimeWithoutAnEdge` passes with no spare rate. Only an exhausted cap still refuses, which is all that remains of `undeclared-module-reloads`.

Leaving all manifests to the meters would delete the mechanism. It was rejected on paper: a surge on a DVR stream would be admitted before any meter showed its reloads, which once [billed 213%](unpaid-manifests.md).
