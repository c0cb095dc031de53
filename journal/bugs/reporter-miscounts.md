# The reporter counted lines twice, or not at all

**Found by** an independent model-run test of the connectors. After a power loss, the whole log was billed again. A crash after a compression billed 5 s twice. The file between two rotations
was never read, and nor was a line above 64 KiB.

**Cause.** A file was known only by its inode and size, and a reading was reported up to 5 s before it was saved.

**Fix.** Each reading is saved before it is reported. A position has the hashes of the file's first line and of the bytes before the offset. If only the latter differs, reading resumes at the first
line with a later time. A rotated file whose first line is newer than any known one is read, or starts a new epoch if it is compressed. So does a new boot. A line may have 1 MiB.

**Failed attempts.** The seeded test found that a copy can get a deleted file's inode, and that an empty file shows no sign of a copy and truncation.

**Cost.** A save each second instead of each 5 s, for which a report waits at most 200 ms. The state file has more members, and the earlier form still opens. Not measured.

**Test.** `TestBilledBytesEqualTheServedOnesOrAreDoubtful`, `TestFaultsThatLoseNoUnreadLineBillExactly`, `TestReportedReadingSurvivesACrash`.
