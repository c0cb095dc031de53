# The gate refused the segments of a new DASH period

An independent model-run test of the connectors found it.

**Symptom.** `steer manifest --watch` published a period in another directory, and all its segments got 404.

**Cause.** Only the first publication wrote the stream map. A later period that differed only in its initialization segment was never in it.

**Fix.** The map is rewritten before an MPD with new paths is published. It keeps the rungs, and the tracks of the previous rewrite. If that fails, the command says why, publishes the MPD so that the
present period plays on, and retries.

**Cost.** The rewrite drops manual edits. A gate reads the map up to 2 s later, and a copy of it must be renewed.

**Test.** `TestStreamMapFollowsThePeriodsOfAnMPD`.
