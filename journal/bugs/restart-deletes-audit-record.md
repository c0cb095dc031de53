# A restart without a quorum deleted the last audit record

**Found by** an independent model-run test of the operator's tools. All ledgers were killed after a confirmed `steer cap`, and two lost their disks. The survivor restarted once before
its backup, and the restore had the old cap.

**Cause.** A start removed the audit log's tail, and wrote it again up to the commit index in `raft.log`. That index is stored only with the next entry.

**Fix.** A start first commits what the audit log holds beyond that index, if it continues the hash chain, and appends the entries that `raft.log` lacks. It never replaces an entry,
which could revive an abandoned history. The tail stays until the next append.

**Cost.** A start reads one more segment for each group; not measured. No format changes.

**Tests.** `internal/storage/replica/audited_test.go`.
