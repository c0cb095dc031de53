# Ready members that lack a pop-agent refuse every join

**Open,** with no test yet.

**Found by** a model-run test of the pools on real processes, in two runs of each case.

**Symptom.** One of two declared PoPs is drained, and two of three members lose their link to the other's pop-agent. Both stay ready, answer every join with 429, and keep the connection, so a backend stays with them.
If one of two members loses that link and the other its controllers, the only ready member admits nobody, and the unready one admits all.

**Probable cause,** from reading the code. `handleCreateSession` does not see a directive's `RedirectToPeer`, so it closes no connection. `comparePops` ranks roles before PoPs, while the unready member's link keeps the pool's headroom.
