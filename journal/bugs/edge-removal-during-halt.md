# Recovered settings undid the removal of an edge

**Found by** a model's reading of [an earlier fix](change-after-restore-drops-settings.md), and then shown by the first test below.

**Symptom.** The file of a restore lacked a later PoP. The operator removed a dead edge during the halt, and the settings that the ledger then recovered added it again. An added edge was dropped in the same way.

**Cause.** With such a file, all edges and pop-agents came from the recovered settings, because only those serve the later regions and PoPs.

**Fix.** [The ranks of the fields](change-before-stopped-node-reports.md) tell an operator's change from an outdated file, so the later changes of `nodes` are copied. A region or PoP that loses its only node goes to the first
node of that role.

**Cost.** The operator may have to move that region or PoP to another node.

**Tests.** `TestRecoveryKeepsTheRemovalOfAnEdgeDuringAHalt`, `TestRecoveryKeepsTheReplacementOfALaterRegionsOnlyEdge`.
