# `steer manifest` refused a key URI that starts with a slash

An independent model-run test of the connectors found it. a8c4d8d had published such a stream.

**Cause.** The command took the key for a file behind the gate. Its URL has no `/s/TOKEN/`, so it never reaches the gate.

**Fix.** It is left out of the stream map, as a key on another host is.

**Cost.** Nothing checks that the PoP serves that path.

**Test.** `TestStreamMapHasTheKeysOfThePop`.
