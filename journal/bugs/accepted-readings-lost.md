# Accepted usage readings never reached the spend

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** A declared CDN posted 160 readings in one request, and `steer spend` showed 114%, 52% and 172% of three windows' bills for good. With one reading for each window, a graceful restart of the ledger's leader
gave 215% and 65%. The cap held.

**Cause.** The ledger queued only 32 readings of a PoP. And only its leader keeps a reading, for up to 10 s before a commit, while a pop-agent sent one again only with the PoP's next report.

**Fix.** The ledger queues as many as a pop-agent sends. Each message of a pop-agent repeats the newest reading of each declared PoP, and those on both sides of its last window boundary and of any that it has posted in the last minute.

**Second fix.** An independent model-run test of the first posted 11,327 readings of 47 PoPs in 0.2 s, and the pop-agent dropped all beyond one message. It now sends a full message at once.

**Rejected.** Followers that keep readings lose them in an outage or a restart of all ledgers. Receipts would be exact, but need a new exchange.

**Cost.** Three more readings for each declared PoP in each message. The readings within a backlog's windows are sent once, so a change of leader can still misdate bytes around a change of price. So can the loss of a pop-agent together with the leader.

**Tests.** `TestBacklogOfReadingsInOneMessageDatesTheSpend`, `TestBacklogAboveOneMessageReachesTheLedger`, `TestReadingsOfADeclaredPopAreRepeatedForTheNextLeader`.
