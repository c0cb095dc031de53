# A restore with a file that appends other entries never resumed

**Found by** a model's reading of the restore, and then shown by the test below.

**Symptom.** After the backup, the ISP `x` was appended to the settings. The file of the restore had `y` in its place. The ledger stayed halted, and refused every change.

**Cause.** Lists were merged by index. The ledger could not take the nodes' settings back, because they did not extend its own. If the file had `y` and then `x`, the
nodes' merge had `x` twice, and they rejected the restored version.

**Fix.** Lists are merged by name. While the ledger is halted since a restore, recovered settings need only extend the backup's, so confirmed entries keep their indices,
and the file's follow them. Edges and pop-agents get the file's assignments for the regions and PoPs that only it has.

**Rejected.** Dropping the file's entries: a shorter list of PoPs would make the ledger's cost model index out of range. Keeping the file's order: playback tokens and
decisions have the confirmed indices.

**Cost.** The nodes that had the file's order exit once, to load the other. After the resume, conflicting settings are still not taken back; that takes a node that was down
while every edge lost them.

**Test.** `TestConfirmedEntriesKeepTheirIndicesIfTheFileOfARestoreAppendsOthers`.
