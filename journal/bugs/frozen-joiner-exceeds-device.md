# A joiner in a freeze exceeded the limit of its device class

An independent model-run test of the edges found it.

**Cause.** The freeze proposed the top of the ladder.

**Fix.** It proposes the top of the device class.

**Cost.** None.

**Tests.** `TestFrozenJoinerStaysWithinItsDeviceClass`.
