# Arrivals rose above their share of headroom_kbps

Independent model-run tests saw 7.8 times the limit if a module resumed at one edge and reconnected to another, or became a second tab. A load run after the
first fix showed it for a socket whose URL predated the resumption.

**Cause.** Only the session that had spent the token had the limit.

**Fix.** An edge derives the limit from the signed time of a peer's move, from the ceiling of a new tab, and for each new socket.

**Cost.** Under headroom_kbps, a ceiling does not rise for 11 s after a socket opens, and for up to 22 s after a move if polls change edges.

**Tests.** `TestResumptionAtAPeerKeepsItsArrivalCeiling`, `TestNewTabKeepsItsArrivalCeiling`,
`TestSocketThatOpensAfterAResumptionAtAPeerKeepsItsArrivalCeiling`.
