# Removed ledgers continued an outdated log

**Found by** an independent model-run test of [the query for added ledgers](outdated-file-hides-added-ledgers.md). The log forked before that fix too.

**Symptom.** ledger-1 was down while ledger-2 and ledger-3 were replaced. The successors stopped, and the original three started, the removed ones on old or empty disks. They continued the old log, and confirmed a change.

**Cause.** The other roles have revoked the removed ledgers, so their query times out. They recovered on the answer of ledger-1, which then counted two recovered voters.

**Fix.** A recovering ledger marks its answers as provisional until its own query has ended, and after that for each ledger that the later settings lack. Such an answer supplies a log, but completes no recovery.
A probe starts the query, so the queries of a group run concurrently. A recovered ledger gives no provisional answer, so a departing ledger only recovers later than the others. A restore is exempt, as from the query.

**Rejected.** Withholding the answer delays the copy of the log, and leaves the peers without the answer that starts their queries.

**Cost.** One field in the answer, which earlier releases ignore. While a node of another role is down, restarted ledgers recover up to 2 s after the last one's start, even if their own queries have ended.

**A suspicion that was wrong.** Two departing ledgers do not answer each other provisionally for ever. Each would need later settings that lack the other, from a node that answers only a current ledger.
The current ones, which are a majority, get final answers and recover first. `TestTwoDepartingLedgersRecoverAfterARestartOfAll` passed without a change.

**Still open.** If every voter of the old log has been removed, no node of the later settings answers any of them. They receive nothing, exactly like current ledgers that restart while all other nodes are down.
Those must recover, so no rule in the ledgers can stop the one case and not the other. Letting the other roles answer a revoked name would narrow the gap, but would undo the revocation, and was not tried.
Two narrower forms were considered and not built. The transport's refusal of a name could stop the recovery, but a node that missed a ledger's addition refuses it in the same way, and gets no settings until that recovery ends.
A starting ledger could ask the edges' node API, as [`steer restore` does](restore-under-removed-names.md), but edges that missed the return of its name would keep a needed voter from starting. Neither helps while no other node answers.

**Tests.** `TestRemovedLedgersDoNotContinueTheLogOfAnOutdatedOne`. `TestRemovedLedgersDoNotContinueALogWithoutACurrentVoter` is the expected failure `removed-ledgers-continue-old-log`.

**Later.** [Witnesses and generations](../generations.md) closed what was still open.
