# One session stopped the Worker for all

An independent model-run test of the connectors found it. After 700 small requests a second from one session, every session got 500 for good.

**Cause.** Each request left a timer of 30 s. At the runtime's quota, the Go runtime's own `setTimeout` threw, which ended the shared module.

**Fix.** Timers are cleared, a session has at most 256 pending requests, and the Go runtime sets no timers.

**Cost.** None measured.

**Tests.** `TestWorkerKeepsNoTimerOfAFinishedRequest`.
