# A panic in one request would have ended the gate

A model-run review of the code found it; no request is known to panic.

**Cause.** A request that nginx can hold is decided in its own goroutine, which `net/http` does not recover.

**Fix.** That goroutine logs the panic, and the request gets 500. It has no cost.

**Test.** `TestPanicFailsOnlyItsRequest`.
