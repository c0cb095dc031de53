# Damage in raft.log added up over the replicas

**Found by** an independent model-run test of replication. One bit was flipped on one ledger at a time, a minute apart. After a restart of all three, a committed cap
of $123 was $400 again.

**Cause.** The file was read only at a start, which drops every frame after a damaged one.

**Fix.** The host checks the file every 2 s in the background, and when it closes. It rewrites a damaged, unreadable or missing file from memory. A start also
[takes the dropped entries from the audit log](restart-deletes-audit-record.md).

**Limit.** The check reads through the page cache, so damage on the medium under a cached page is replaced only by the next regular rewrite. Damage to a majority
that is down is still a rollback if it hits a group's first frame, or precedes a change of members.

**Cost.** One read and checksum of `raft.log` every 2 s; not measured.

**Tests.** `internal/storage/replica/store_check_test.go`.
