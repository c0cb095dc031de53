# An edge directed dash.js to a drained PoP

An independent model-run test of the connectors found it. It came with [the payment for a listed failover](dashjs-costlier-failover.md).

**Symptom.** After one failed segment, dash.js tried a drained premium PoP. Three runs had 30, 5 and 3 replies that listed it first, and it served 72, 17 and 12 segments.

**Cause.** To pay for the failover, the edge took that PoP for the session's path, and a reply lists the path first.

**Fix.** The edge still pays. If an override excludes the PoP, the poll also lists the directed path, and that is a valid fallback, the reply and its state keep the directed path.
Not to pay was rejected: in the tester's build without the payment, the players went on trying the gate that held them.

**Cost.** The drained PoP serves what the player requests there unasked. The directed PoP's gate has only the floor until the next poll.

**Test.** `TestPaymentForAFailoverDirectsNoPlayerToADrainedPop`.
