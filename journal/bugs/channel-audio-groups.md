# steer channel printed too low bitrates for several audio groups

An independent model-run test of the connectors found it. Video of 365 and 1,100 kbit/s came out as 45 and 780, so `max_kbps` was exceeded.

**Cause.** The largest audio of any group was subtracted from every variant.

**Fix.** Each variant subtracts the largest audio of its own groups.

**Cost.** None.

**Tests.** `TestChannelSubtractsEachVariantsOwnAudio`.
