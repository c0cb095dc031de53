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

**The rest: answers that nobody repeats.** If an agent dies or is cut off after an answer was lost, it and its heir admit within an offer that the PoP made, and never saw acknowledged. A model-run test showed that on real processes:
100 viewers under an offer of 100, while the last acknowledged one was 5. The PoP's record then showed a violation in 491 of 10,252 seeds.

**The record was wrong.** It counted an offer only from an acknowledgement that had arrived. In `api/openapi.yaml` an offer "stands this long or until a later one takes effect", and the acknowledgement says when the *earlier* ones end.
`steer pop-reporter` does not read it, and the checker of `test/promises` has always let an unacknowledged offer stand. No agent can keep both the protocol and that record:

1. A PoP offers 100 after 0, gets the answer, and then loses its link. The protocol says that the raise applies at once, and that lost offers change nothing, so the agent uses this offer.
2. The link fails just before the answer. The agent receives the same as in run 1, and so uses the offer too. The record has no headroom there.

**Tried: use an offer only once its answer is known to have arrived** (dc55c430). A reporter retries in order, so a request that lacks an earlier report shows that. It gives up run 1.

| 1,000 seeds of random faults | Agent as it is | dc55c430 |
|---|---|---|
| Seeds that violate the old record, with lost answers | 265 | 0 |
| Arrivals with lost answers; without | 2.53; 3.41 million | 2.20; 3.30 million |
| Time with tokens, if offers are lost and up to 5 s late | Over 0.999 | 0.998 |

It was undone. Each offer ends one report early, so three tests of an offer's lifetime fail, and it refuses viewers for whom the PoP has offered room. Nor is it complete: a reporter that restarts, or whose retry
reaches another process of that name, omits a report whose answer it never got. Closing that needs a new field from every reporter.

**Fix of the record.** If a request fails after it may have reached the agent that its offer names, that offer stands from its own time, until it expires or a later one takes effect. It replaces no other.
If a retry is acknowledged, only that answer counts. A refused connection counts as nothing, so without a failed request the record is as before.

The agents' tests see the lost answers too, and judge more strictly: each binds at its own effective time, a cut included. None of 6,000 seeds with lost answers exceeds that.

**Tests.** `TestResentOfferIsAcknowledgedAfterARelease`, `TestHistoryHasAnOfferWhoseAnswerWasOvertaken`, `TestGreedyEdgesStayWithinEveryWindowUnderFaultsAndLostAnswers`,
`TestOfferWhoseAnswerWasLostStandsUntilALaterOneTakesEffect`, `TestAnswerCountsAsLostOnlyIfTheNamedAgentWasReached`.

The same run exceeded the headroom of another PoP by one viewer. Its build lacked [that fix of the generator](generator-resumes-with-its-token.md).
