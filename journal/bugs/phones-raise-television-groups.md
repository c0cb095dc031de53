# A few phones raised the groups of passive televisions

**Found by** a model-run test of the core under load and faults.

**Symptom.** With a share of 3,000 kbit/s, the mean swung between 6,230 and 365.

**Cause.** The planner applied the demand curve of the viewers that report to every device class.

**Fix.** The ledger divides the members' money by their own weight.

**Test.** `TestPhonesDoNotRaiseTheGroupsOfTelevisions`. The case now holds 2,450 kbit/s.

**Cost.** See [The money of ceiling groups](../group-money.md).
