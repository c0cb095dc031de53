// Package replica runs the Raft groups of one controller or ledger over one store.
//
// Invariants:
//   - Every start may be a rollback. A replica neither votes nor acknowledges before it has recovered (recovery.go).
//   - A vote or acknowledgement of a superseded incarnation is never counted (incarnation.go).
//   - No log is copied from, or counted for, a replica that has committed another history (conflict.go).
//   - No vote or acknowledgement counts before the writes behind it are synced. Nothing else waits for a sync (sync.go).
//   - A log's base advances only after the audit log is synced that far. The audit log is the only snapshot.
//   - The output depends only on the calls, the stored state and Environment.Incarnation.
//
// # Recovery
//
// A starting replica answers probes, but neither votes nor acknowledges until:
//
//  1. It has answers from n - quorum + 1 other voters that have finished their own recovery. Or the group starts cold.
//     During a membership change, this must hold for the old and the new voters.
//  2. It has copied the newest log among the answers, and has synced the audit log behind it.
//  3. It has taken the highest term among the answers, and given up its vote in that term.
//
// Probes and answers name the sender's last committed record by its hash, and one from another history is neither
// copied nor counted, whatever its term is. A leader that lacks an acknowledged entry tells that follower to recover
// again. When a peer has started, or has answered a new incarnation's probe, a leader or candidate forgets all votes
// and acknowledgements, so none of a superseded incarnation completes a quorum.
//
// TestModelOfRecoveryRuleLosesNothing searches this rule exhaustively with 3 to 5 replicas, without membership changes.
// TestRandomFaults adds those.
//
// # Cold starts
//
// A replica that counts a recovering voter, or is the sole one, needs all of these, with no timeout:
//
//   - Answers from all other voters, each with the same incarnation in two consecutive probe rounds.
//   - Witnesses of the settings, because old disks cannot show that the group has moved. A controller needs a majority
//     of the ledgers. A ledger needs a majority of the controllers that have its history, or an answer of each, and
//     gives all other nodes 2 s to show later settings. A group adds a voter only once a majority of its witnesses has
//     those settings.
//   - Answers from every possible voter: the present and former hosts in the newest settings, departing nodes, and the
//     ledgers of the deployment file that are not known as removed.
//
// A restored log needs only the first, since the operator has chosen its voters. A ledger without entries needs no
// witness. A group without entries cannot commit a removal, so it starts without the voters that host no group, if the
// others are a quorum. The first replica to recover raises the term to the Unix time in seconds, which no abandoned
// history outranks.
//
// An outdated log thus continues only if a majority of its witnesses has gone back in time too, or no witness has kept
// its disk, and no other node answers.
//
// # Histories and generations
//
// steer bootstrap starts a history, and each restore of the ledgers a generation of it. The settings and every link
// header name both.
//
//   - Batches, credit, slices and the controllers' Raft messages pass only within one generation. So the superseded
//     ledgers spend nothing through a node that has the restored settings, and a resume waits for every named edge.
//     Until they stop, they still answer queries and accept changes of nodes, to no effect.
//   - A member of a pool takes batches and credit only while a pop-agent or aggregator has confirmed its generation in
//     the last 3 s. With a pool, a resume waits for all of those, and they list the members for it.
//   - Nodes refuse a ledger that their settings do not list, unless it brings a later generation that authority.pem has
//     signed.
//   - A node whose settings are of another history, such as a trial's, takes those of a ledger, or after 2 s those of
//     most nodes that it reaches.
//
// # Placement
//
// Every node computes the placement from the settings, by rendezvous hashing with bounded loads. A shard's replicas are
// spread evenly over the sites, and a controller takes up to 15% more than its share. Adding or removing a controller
// moves 1 to 1.4 times the necessary replicas, and a new region up to 2% of the others (go test -v -run Fewer
// ./internal/config/topology). A new member is a learner until it has caught up, and only then does the old one leave.
//
// The settings list a removed controller or ledger as a departing node, which only replicates, until no group has it.
// They list each shard's former hosts until all moves are complete, and every voter has the present settings.
//
// # Leadership
//
//   - Heartbeat, one message per peer for all groups: 100 ms.
//   - A follower grants pre-votes after a silence of: 300 ms.
//   - The first successor campaigns after: 400 ms, and each further one 100 ms later.
//   - A leader without a quorum steps down after: 0.8 to 1.6 s.
//
// A leader hands over after 1.5 s to a replica that misses fewer clients: shards for a ledger, and all edges for a
// controller. It sends an entry while it syncs its own copy, so a commit takes one sync of a majority. Its own stalls
// count toward no timeout. An entry has at most 4 MiB.
//
// # Repair
//
// A node fetches what is damaged or missing from its peers. It checks one audit segment per second, also of the groups
// that it has left, and keeps an unreadable one as *.unreadable. Every 2 s and at a stop, it checks raft.log, and
// rewrites a damaged one from memory.
//
// # Files
//
//	LOCK
//	identity.pb                             the deployment, node and role; a backup has it too
//	settings.pb, freeze.pb                  the operator's last orders, on nodes of every role
//	unconfirmed-settings.pb                 later settings of a directory that named no deployment
//	positions.pb                            the epoch and batch number that an edge has applied of each shard
//	clocks.pb                               an edge's clock and its peers', so that it can date their grants after a restart
//	meters.pb                               a pop-agent's first readings, and those from the start of the budget window
//	peers.pb                                the settings versions that a pop-agent's peers have confirmed, after an exchange of roles
//	samples.log                             a ledger's samples of the CDN logs: LogChanges frames of proto/usage.proto. The other ledgers refill it, and a backup has it.
//	history/{incidents,timeline-TIME}.pb    a ledger's incidents and charts: a StatusHistory of proto/history.proto, version 1
//	raft.log                                Raft state and recent entries of all groups
//	audit/group-N/000000000545.segment      the records from index 545 on
//	audit/group-N/000000000545.pruned       empty; the log starts at index 545
//	audit/group-N/tail                      the newest records, uncompressed, for readers
//
// Every file is a sequence of frames: the payload's length (4 bytes), its CRC-32C (4 bytes), and a protobuf message of
// proto/replica.proto. Integers are little-endian.
//
// *.pb, version 2. One StoredFile frame. In version 1, settings.pb and freeze.pb were bare messages, and there was no
// identity. A deployment's identifier is the random part of its first certificate authority's name. No rotation changes
// it. settings.pb has it too, and a node adds it to an older file at its start. If neither file names the deployment, a
// node passes on nothing from the directory until its peers have confirmed it.
//
// raft.log, versions 1 and 2. Each StoreFrame is one atomic update of any number of groups. The file is rewritten at
// each start, when it is damaged, and at four times its rewritten size plus 1 MiB. A group keeps 16 to about 60
// entries. The audit log is the only snapshot, and is synced before the log's base advances.
//
// Audit log, version 1. Record i is the group's entry i.
//
//   - Record: term (8 bytes), proposer's time in ms (8), data length (4), data, first 4 bytes of the record's hash.
//   - Hash: SHA-256 of the previous hash, the index (8 bytes) and the record up to its data. It starts as 32 zero
//     bytes.
//   - AuditBlock: 16 records, compressed with zstd, with the hashes before and after them.
//   - Segment: 32 blocks. The first also has the state's snapshot, and the time by which readers search. A group's
//     first segment has 2 + group mod 32 blocks.
//
// The data is a ShardRecord or a LedgerRecord, or empty for Raft's own entries. Snapshots have version 3. verify reads
// earlier ones, but does not compare them with a replay.
//
// Every release must open the earlier files in test/upgrade/testdata and internal/storage/archive/testdata.
// test/upgrade/testdata/create.sh adds a release's files, and proto/former_ledger.proto reads the ledger's earlier
// records.
package replica
