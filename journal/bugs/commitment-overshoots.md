# A provider carried 2.1% more than its commitment

**Found by** `TestMonthOfEventsMeetsTheContractsAndMatchesTheInvoice`, after a change of the budget that moved its earlier events a little. It had passed with 1.8%, against a limit of 2%.

**Cause.** The preference ended 20 s before the projected end of the commitment, and the viewers take longer to leave.

**Fix.** It ends 30 s before. The test's provider carries 102.1% with 20 s, 101.5% with 25 s and 100.5% with 30 s.

**Cost.** The rest of a commitment is no longer preferred for those 10 s. The other case of [the first comparison](../contracts.md) was not repeated.
