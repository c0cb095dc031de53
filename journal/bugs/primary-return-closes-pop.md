# The return of a crashed primary pop-agent closed some PoPs for 24 s

**Found by** a model-run test of the pop-agents under faults, with `steer pop-reporter`.

**Symptom.** The primary was killed, the standby inherited, and the primary started again after the PoPs had set `use_standby`. 9 of 48 returns closed the PoP to all joins for 23 to 24 s.

**Cause.** A reporter clears the flag at the new process's first 200. If the standby got that report before the new process had acknowledged a mirror, it could not release the PoP's state, and discarded it. The primary then needed a takeover.

**Fix.** The standby still stops granting at once, but keeps the encoded state until a process can take it, for up to 10 s. To the receiver, that is a release which the network has delayed. No process has had it, so none can inherit it twice.

**Test.** `TestRestartedPrimaryInheritsAlthoughItsPopReturnsFirst`. The test of the headroom under random faults was also run with 700 seeds for each kind of advert.

**Cost.** None measured.
