# A restore reverted confirmed settings

Found by independent model-run tests of the operator's tools and of the budget, and by a reading of the restore.

**Symptom.** After a restore, the backup's settings replaced later ones on every running node: a lower cap, a drain, a realignment of the windows. A lost realignment
could not be repeated, and gave a bill of 137% of the cap. An appended device class or channel was dropped, and all other nodes restarted.

**Cause.** Nodes ordered settings only by number, and a restored version takes a high one so that it reaches every node. The restore also copied four of the six append-only lists.

**Fix.** Each version carries a revision, which only an operator's change raises, to its time or to its base's plus one. A node that gets a higher number with an earlier
revision keeps its content, and takes only the nodes. Its status names its revision. The leader fetches a later one, commits it, and halts if it had not, since it has then lost
spend too. A resume waits until every edge has the log's settings, and a change waits until the log lacks none. One function appends to the lists.

**Rejected.** Asking the nodes before publishing anything: they cannot answer until they have the new addresses. Ordering by time alone: a change after a fast clock would lose.
Taking any later revision: a trial's directory would replace production's settings, so a revision names its history.

**Cost.** New fields in the settings and the status. A ledger now takes settings from other roles, so a node that lies could inject some; that halts the ledger and is in the
history. After a change of leader, a change waits up to 3 s if a node is down. Deployments that were bootstrapped by an earlier release all share history 0.
A directory of format version 1 that this release has not yet confirmed may be foreign, so its settings are not taken back.
A restore to new addresses under a clock that is behind an earlier restore's does not reach the nodes, and the resume then fails.

**Tests.** `TestConfirmedSettingsSurviveTheLossOfTheLedgersLog`, `TestRestoreTakesNewDeviceClassesAndChannelsFromTheFile`. The test that required lost settings to be superseded asserted
the bug. `TestSettingsOfAnotherBootstrapAreSupersededOnEveryNode` keeps its assertions, for settings of another history.
