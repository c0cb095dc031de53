# A packager's reply silenced every edge's status

Found by a model-run test of the clients and connectors.

**Symptom.** A packager answered with a reason phrase in ISO-8859-1. `steer status` then showed 3 of 3 edges as down.

**Cause.** `SetProblem` stored the text in a protobuf string, which must be UTF-8, so the status could not be encoded.

**Fix.** Both kinds of free text in a status, problems and load errors, pass `formatStatusText`: valid UTF-8, one line, no control characters, at most 2,000 characters.
By reading, every other string in `proto/` is a constant, a validated name or decoded JSON.

**Cost.** None.

**Test.** `TestForeignTextInAStatusIsOnePrintableLine`.
