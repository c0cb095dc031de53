# A closed month's invoice took a later contract

**Found by** a model-run test of the operator's tools. A commitment of $1,500 was added in January. After 70 calls of `steer cap`, December's invoice went from $0 to $1,500.

**Cause.** The invoice read contracts from the settings history, which keeps 64 deployments, and used the oldest for any earlier month. So it also charged a commitment for months before the deployment existed.

**Fix.** Each version lists the contracts that it and earlier ones replaced in 462 days, as it does the prices. The invoice reads only that list. A provider has no contract before it exists.

**Cost.** One entry for each provider, and one for each day on which its contract changes, or each change of its fee. A month before a provider was added now lists it with $0, instead of omitting it.

**Test.** `TestPastMonthKeepsItsContract`.
