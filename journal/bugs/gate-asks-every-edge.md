# A gate asked every edge for a session

**Found by** reading the gate, to make the load generator ask as it does. No edge has a passive joiner before its first renewal, or the sessions of a dead edge, so each of those took a request to each edge: 58 in the largest region.

**Cause.** `if_known` was tried on one edge after another.

**Fix.** After the first miss, the gate sends one lookup on its push streams, and asks the edge that answers. The Worker has no streams, and still asks each edge.

**Cost.** With over three edges, a session that none has waits 300 ms. An edge that answers later counts as not having it.

**Test.** `TestFindingASessionTakesNoRequestToEachEdge`, `TestLookupFindsTheEdgeOfASessionOnAnotherPop`.
