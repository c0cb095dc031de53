# A late meter raised passive groups to three times the cap's rate

**Found by** a model-run test of the core under load and faults.

**Symptom.** With no fault, the bill was 166% of a window of 3 min.

**Cause.** The ledger counted unseen viewers as the metered spend divided by the price of their join. After a cut, 400 counted as 50, and nothing reserved the raise that followed.

**Fix.** Members are counted, and a raise is reserved before it is permitted.

**Test.** `TestPassiveGroupsStayWithinTheCapBehindALateMeter`. The case now bills 80%.

**Cost.** See [The money of ceiling groups](../group-money.md).
