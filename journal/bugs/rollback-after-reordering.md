# A rollback to a restore's version was refused

**Found by** a review of the code.

**Symptom.** A restore's file and the nodes' settings had each appended other entries. `steer settings rollback` to the restore's version then failed with `"file" is already the name of pops[3]`.

**Cause.** The recovery moves the file's entries behind those of the nodes, but `RollBack` took the earlier lists for prefixes of the current ones. It could not panic, since no list
shrinks, and `ValidateChange` refuses a changed index.

**Fix.** It matches the entries by name, and keeps their current order.

**Test.** `TestRollBackKeepsTheIndexesOfEntriesThatARecoveryReordered`.
