# A restarted edge took frozen ceilings to the lowest rung

An independent model-run test of the edges killed an edge in a freeze.

**Cause.** The edge answered before it knew its predecessor's clock, so valid grants counted as expired.

**Fix.** The public address leaves connections waiting until a pop-agent and a peer have answered, for at most 2 s. Pop-agents now repeat the clocks that they
know once a second, for edges that cannot reach each other.

A load run then showed a second cut: the adoptions exceeded the prepaid allowance, and the throttle lowered sessions that polled again before the ledger
had answered. An edge with only that allowance now leaves a recent grant alone while no ceiling may rise. A later run showed the same cut, from 7800 to 365 kbit/s, for a socket
that opened 60 ms after its adoption with only 5 s of its ceiling left. So any grant is also left alone for half a report interval after its adoption.

**Cost.** An edge without a peer that answers starts to serve 2 s later.

**Tests.** `TestStartingEdgeDatesGrantsOnceItHasItsPeersClocks`, `TestEdgeWithOnlyItsPrepaidAllowanceCutsNoRecentGrantForAdoptions`.
