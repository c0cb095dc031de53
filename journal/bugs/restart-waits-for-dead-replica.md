# One dead and one restarted replica stop a group of three

**Found by** a model's comparison of the manual with the promise about the loss of a minority. A group of five also stops if one member is dead and the other four restart.

**Why no rule can fix it.** A node with an old disk must catch up before it votes, and cannot tell that disk from an intact one. Take the voters A, B and C.

1. C dies. A is killed, and starts on its intact disk.
2. B is cut off, and A and C commit an entry. C is then cut off instead. A is killed, and starts on a copy of its disk from before that entry.

A and B have the same disks in both runs, and can receive the same messages. A rule that lets them commit in the first does so in the second, where it loses an acknowledged entry
although only one disk went back. With five voters, let A, B and C commit, cut off C, restart the other four, and give A and B old disks: the same argument holds.

**What would.** A monotonic counter outside the disk, which steer does not have. For a graceful stop alone, the stopping replica could leave its final position with one running peer; that
was not built, and would not help after a kill or a stop of the whole group.

**Today.** No acknowledged entry is lost. Five replicas, the default of `steer init`, avoid the first case. An empty node under the dead one's name ends both.

**Test.** `TestRestartedReplicasWaitForADeadOneThoughTheirDisksAreIntact` asserts the limit. `TestGroupWithAnEntryWaitsForItsReplacedVoter` runs the second schedule, with an empty disk.
