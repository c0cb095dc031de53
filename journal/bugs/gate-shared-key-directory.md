# Two channels with numbered keys in one directory stopped the gate

An independent model-run test of the connectors found it. The gate exited at its start, for all channels.

**Cause.** `steer manifest` makes each number of a key a wildcard, and the gate refused an equal pattern of two channels.

**Fix.** Channels may share a key pattern. A new session's route is chosen again once its channel is known.

**Cost.** A token of either channel reads all keys of that pattern, though not the other channel's segments. While no edge answers, a session whose first request at a
gate is such a key can get 403.

**Test.** `TestChannelsMayShareAKeyPatternButNoSegmentPattern`.
