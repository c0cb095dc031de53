# A usage report that took 6 s to arrive was accepted and dropped

**Found by** an independent model-run test of the core. With only declared CDNs, six reports got 200, and `steer spend` showed none of their $2.83.

**Cause.** The pop-agent took a delay above 5.25 s as evidence against its own clock, and forwarded no reading until a timely report confirmed that.

**Fix.** A declared PoP's late usage report is no evidence about clocks. Its reading is forwarded in any case, in a message that says whether the clock is confirmed. Only a confirmed one is a witness
for the ledger's clock. Rejecting the report would have lost every reading of a sender that is always slow.

**Cost.** `MeterReadings` has one more field. Late usage reports no longer reveal that all nodes' clocks are fast.

**Test.** `TestDelayedUsageReportReachesTheLedgerAndConfirmsNoClock`.
