# A PoP received 2,085 viewers while its record shows no headroom

**Found by** the checker, in a run of 4 million viewers at c1c12665, before any site was cut off.

**Symptom.** `alpha-r07-2 received 2085 viewers in the 10 s from 25307 ms, and advertised 0 at 21200 ms`. Its pop-agent shared a saturated machine, and was silent for the ledgers from 18 to 24 s.
The PoP's record has an offer of 76,395 viewers that expired at 25.2 s, and the next, of 80,302, in force from 27.9 s. Arrivals stopped at 22.5 s, and resumed at 25.3 s with about 500 a second. One window was violated.

**Cause.** A PoP resends its reports after a timeout of 1 s, and an agent repeats the answers that it gave. The starved agent acknowledged its backlog of offers, and then met a report with `use_standby` in the same request. It released the PoP,
with those offers, and forgot its answers. If that request timed out, the PoP's retry got no acknowledgement. So the standby admitted viewers within offers that the PoP had made, but did not know to be in force.

We have only the PoP's side of the run. Its next two offers took effect at times that only a release and a return produce. In virtual time, a pause of 7 s and 1 s of lost answers give the same picture: 406 arrivals in a window without an offer.
The agents' tests had never lost an answer.

**Fix.** An agent that forgets a PoP's limits keeps its answers. The simulated PoP now waits 30 s before it records an offer, since one agent's answer can follow the other's for a later report.

**Cost.** None. The run was not repeated.

**What remains.** If an agent dies or is cut off after an answer was lost, nobody repeats that answer: a cut-off one answers 503. It and its heir then admit within an offer that the PoP made, and never saw acknowledged.

A model-run test confirmed the fix on real processes, and found that rest: the heir admitted 100 viewers under an offer of 100, while the last acknowledged one was 5. With lost answers among the random faults, 491 of 10,252 seeds still have such a window,
against 2,286 before, and 150 of them have no death. One seed with duplicate witnesses newly fails. None exceeded a repeated lower offer. By its reading, the PoP's record is no more lenient.

**Tests.** `TestResentOfferIsAcknowledgedAfterARelease`, `TestHistoryHasAnOfferWhoseAnswerWasOvertaken`.

The same run exceeded the headroom of another PoP by one viewer. Its build lacked [that fix of the generator](generator-resumes-with-its-token.md).
