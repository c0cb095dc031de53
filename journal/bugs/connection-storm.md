# A connection storm is slow to end with RSA and a timeout of 1 s

**Found by** `BenchmarkRecovery`. With 24,000 players and two edges on one core, recovery from a pause takes about 50 s. In one run of three in which all arrived within 20 s, it had not ended after 2 minutes.

**Cause.** Every player needs a new handshake, and the 50 s are about as long as a restart with a long timeout (45 s). Go's scheduler had also let an edge sign handshakes that it could not finish in time.

**Tried.** [The record](../connections.md#recovery-with-a-1-s-timeout) has the figures. Jitter in the retries and a wait before each handshake did not help. A yield between handshakes did, and stays.

**Not rerun.** The arrival within 20 s, since the yield. One long run of `test/promises` is also reported to have admitted nobody under overload. We have no record of that run and know no cause.
`TestHalfTimeAndOverloadNearTheCap` fails if overloaded edges admit nobody.

**Shared tickets.** In a prototype, a resumed handshake took 177 µs, against 218 with ECDSA and 1,570 with RSA, and a restart with 10,000 players and RSA took 6 to 7 s, not 19. A client offers
each ticket once, so a failed attempt still costs a signature. The keys derive from the directive key and the period of 6 hours. Random keys from the ledger would give TLS 1.2 forward secrecy,
but a starting edge would then resume nothing without the ledger. TLS 1.3 has it either way.

**Tests.** `TestSessionTicketsResumeAtOtherEdgesUntilTheirKeyRotatesOut`, `TestCommandsOnRealProcesses/EdgesBehindABalancer`.
