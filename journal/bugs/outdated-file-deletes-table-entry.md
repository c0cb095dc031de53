# An outdated file deleted a colleague's table entry

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Two operators each added one entry of `isp_by_asn` or `prefixes` to a copy of a file without a version line. The second apply deleted the first one's entry.

**Cause.** Each table was one field, so the second file gave it a new value, which counts as an edit. [A merge](merge-drops-table-entries.md) had the same cause.

**Fix.** A version also remembers the replaced values of up to 64 entries of each table. An outdated file reverts all entries of a change, so those suffice.

**Test.** `TestOutdatedFileDoesNotDeleteATableEntry`.
