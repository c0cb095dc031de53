# A PoP received 2,085 viewers while its record shows no headroom

**Open,** with no small case yet.

**Found by** the checker, in a run of 4 million viewers at c1c12665, before any site was cut off.

**Symptom.** `alpha-r07-2 received 2085 viewers in the 10 s from 25307 ms, and advertised 0 at 21200 ms`. Its pop-agent shared a saturated machine, and was silent for the ledgers from 18 to 24 s.
The PoP's record has an offer of 76,395 viewers that expired at 25.2 s, and the next, of 80,302, in force from 27.9 s. Arrivals stopped at 22.5 s, and resumed at 25.3 s with about 500 a second. One window was violated.

**Probable cause,** from the record and from reading. The simulated PoP records an offer only once its acknowledgement has arrived, and a request times out after 1 s. If the agent accepted an offer whose answer was lost,
it admitted viewers within a headroom that the PoP had offered, but never recorded. The record would then be wrong, and not the agent. We do not have the agent's side, so this is not established.

**Next.** Delay only the answers of one pop-agent beyond an offer's lifetime, under a steady stream of arrivals. To record unacknowledged offers would make the check more lenient, and needs an independent review.

The same run exceeded the headroom of another PoP by one viewer. Its build lacked [that fix of the generator](generator-resumes-with-its-token.md).
