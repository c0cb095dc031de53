# DataStream's validation request got 400

An independent model-run test of the connectors found it. The body `{"access_validation":true}` is from the tester's memory of Akamai's documentation; nothing was run against Akamai.

**Cause.** A body with no line of the format had become an error.

**Fix.** That line is skipped, so the answer is 200, as in a8c4d8d.

**Cost.** An invalid line is parsed once more.

**Test.** `TestValidationRequestOfDataStreamSucceeds`.
