# A reader took an audit log's replaced tail for damage

**Found by** `TestReadersAndBackupsRunBesideAWriter`, once, on an overloaded machine: `audit record 0 is damaged`, in the file `tail`. `steer backup` and `steer audit` read in the same way.

**Cause,** from reading. After each block the writer truncated the tail in place. A reader that was between two reads joined the old file's start to the new one's rest. The simulated disks already made a new file.

**Fix.** `Create` removes the old file first, so a reader keeps what it has opened. It costs one system call for each block.

**Test.** `TestCreateLeavesTheContentToAnOpenReader`.
