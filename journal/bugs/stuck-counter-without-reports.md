# A stuck counter released the money of silent players

**Found by** an independent model-run test of the budget, and by model-written tests of its twins.

**Symptom.** In the ledger's model, 6 passive players on a stuck counter counted with 15% of their bill. 20 counted with none of it once the modules beside them had left.
Modules that reached no edge before or after their counter stuck lost their floors, and the bill was 146% of the cap.

**Cause.** Only the reports and charges of the moment could contradict a constant counter. The ledger forgot that nothing had explained the end of its traffic.

**Fix.** A stall is evidence of an idle PoP only if the reports end with it. It is *unexplained* if they lacked part of its last bytes, or went on for longer than a buffer lasts.
Until the counter rises, the silent charges then count as spend. A confirmed stall lasts while 8 top rungs of silent charges remain.

**Cost.** A PoP that falls idle after passive players shows up to 8 top rungs of unconfirmed spend, until its counter rises or their URLs expire. `MeterStall` has two new fields.

**Rejected.** Without the threshold of 8 top rungs the first case passes too, but the last viewer of any PoP then delays the refunds of its whole region.

**Undone.** Keeping the floors during an unexplained stall [refused all joiners after an ordinary event](event-end-keeps-floors.md).

**Still open** as `stuck_counter_without_reports`: a stuck counter frees the expired floors once no player on its PoP reports. The ledger gets the same messages when an event ends. Distrusting every stuck counter kept 99.7% of the cap after
a full audience had left, with no fault, and no joiner could make the counter rise.

**No fix in the ledger is possible.** In `TestOpenIssuesGiveTheLedgerTheMessagesOfAnotherRun`, players fall silent and play on beside a stuck counter, or leave beside a correct one. Every message between the nodes is equal
in the two runs, so any rule either exceeds the cap in the first or refuses joiners for good in the second. Other evidence was considered:

- A gate that reaches an edge already reports its sessions, and a PoP without one has only its counter.
- The reporter derives its counter from a log, and cannot tell an idle server from one that has stopped logging.
- One admitted joiner would make a correct counter rise. But the next audience may use other PoPs, as in `TestFloorsReturnAfterASoldOutEvent`.
- A request of steer's own to each PoP would always do so. No node sends any, and that was not built.

**Tests.** `TestFewPassivePlayersContradictAStuckCounter`, `TestFewPassivePlayersStayChargedAfterTheResetOfAStuckCounter`, `TestPassivePlayersStayChargedOnAStuckCounterAfterTheModulesHaveLeft`.
