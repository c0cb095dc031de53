# An unwatched low channel held passive groups at 15% of their share

**Found by** a model-run test of the new money of the groups, which had introduced it.

**Symptom.** 60 passive televisions with sessions of 30 s played 730 kbit/s beside a radio channel that nobody used, and 3,219 without it. A limit on phones did the same.

**Cause.** The members' weight was their metered spend divided by the lowest rung that any channel or device class listed. So it reached the count of the recent joiners, most of whom had left.

**Fix.** The divisor is the cost of the lowest requested ceiling. A member below that, by its ladder or a limit, does not follow a raise.

**Test.** `TestUnwatchedLowChannelDoesNotLowerTheGroups`.

**Cost.** When a limit on some of the passive members ends, only the reserve for a pause covers their rise until a meter shows it.
