# An assumed arrival lowered a ceiling in a freeze

A model-written load of 2,000 players with random faults found 2 such cuts in 26,725 directives of a freeze.

**Cause.** An edge treats each new socket as a possible [arrival](arrival-limit-lost.md), and keeps its ceiling for 11 s. If the module went to a peer, was raised there and
came back within that time, the old limit cut it.

**Fix.** A state that a peer signed after the session's last report here raises the limit to its ceiling. The peer applies a real arrival's limit itself, from the signed time of the move.

**Cost.** None measured.

**Tests.** `TestArrivalLimitOfAnEarlierSocketCutsNoLaterGrantOfAPeer`.
