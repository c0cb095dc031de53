package settings

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// systemAuthor is the author of the versions that no operator's request made.
const systemAuthor = "steer"

// GetDigest tells apart two versions with one number, of which a rollback of the ledger has lost one.
func (s *Settings) GetDigest() uint64 { return s.digest }

func computeDigest(encoded *message.Settings) uint64 { return computeHash(message.Encode(encoded)) }

func computeHash(data []byte) uint64 {
	digest := sha256.Sum256(data)
	return binary.LittleEndian.Uint64(digest[:])
}

// GetRevision identifies the operator's last change that s contains.
func (s *Settings) GetRevision() *message.Revision {
	return cmp.Or(s.encoded.GetRevision(), &message.Revision{Rank: s.encoded.GetChangedAtMs()})
}

// LacksRevision reports whether revision is a later change in the history of s.
func (s *Settings) LacksRevision(revision *message.Revision) bool {
	own := s.GetRevision()
	return revision.GetHistoryId() == own.HistoryId && revision.GetRank() > own.Rank
}

// KeepRevision makes the draft yield to any later revision that a node holds. It reports false, and does nothing, if the
// draft changes more than the nodes, which is all that survives the recovery of that revision.
func (d *Draft) KeepRevision() (bool, error) {
	isKept, err := d.ChangesOnlyNodes()
	if isKept {
		d.next.Revision = d.base.GetRevision()
	}
	return isKept, err
}

// ChangesOnlyNodes reports whether the draft changes at most replica_count and the nodes.
func (d *Draft) ChangesOnlyNodes() (bool, error) {
	others := *d.Deployment
	base := d.base.Topology.Deployment
	others.Nodes, others.ReplicaCount = base.Nodes, base.ReplicaCount
	differences, err := d.listDifferences(base, &others)
	return err == nil && len(differences) == 0 && len(d.overrideFields) == 0, err
}

// BuildRestored returns the version that follows s, the last one in a backup, and starts a generation. It has the nodes of file, and the entries
// that file appends to the lists, since their identifiers may be in use. Its number is the Unix time in seconds, so that
// it reaches even a node that cannot name its own number, because it lacks the ledger's new addresses.
func (s *Settings) BuildRestored(file *config.Deployment, now clock.Millis) (*message.Settings, error) {
	reason := fmt.Sprintf("restored from a backup of version %d", s.Version)
	placement := NewInitial(file)
	generation := &message.Generation{Number: max(s.Version+1, uint64(now/clock.Second))}
	for _, id := range placement.Topology.ListNodes(config.RoleLedger) {
		generation.Ledgers = append(generation.Ledgers, string(id))
	}
	return s.buildCopy(placement, generation, generation.Number, now, reason)
}

// BuildReissued returns the content of s as a version that supersedes lostVersion, which a node has and the ledger lacks.
func (s *Settings) BuildReissued(lostVersion uint64, now clock.Millis) (*message.Settings, error) {
	return s.buildCopy(s, s.encoded.GetGeneration(), lostVersion+1, now, fmt.Sprintf("replaces a version %d that a node had and the ledger lacks", lostVersion))
}

// BuildMerged returns what a node with s installs in place of restored, which has a higher number but lacks the revision
// of s. The node thus reaches the ledger's new addresses, and obeys s until the ledger has recovered it.
func (s *Settings) BuildMerged(restored *Settings) (*message.Settings, error) {
	return s.buildCopy(restored, restored.encoded.Generation, restored.Version, clock.Millis(restored.encoded.ChangedAtMs), restored.encoded.Reason)
}

// BuildRecovered returns the version that follows s, with the content of held, which the log has lost. backup is nil unless
// the ledger has been halted since a restore of that version. The result then has the nodes of s. No slice has used the
// entries that only the restore's file had, so they move behind those of held.
func (s *Settings) BuildRecovered(held, backup *Settings, now clock.Millis) (*message.Settings, error) {
	placement := held
	continued := *s.Topology.Deployment
	if backup != nil {
		placement = s
		continued = *backup.Topology.Deployment
		continued.Nodes = nil
	}
	encoded, err := held.buildCopy(placement, s.encoded.GetGeneration(), max(s.Version, held.Version)+1, now, "recovered from a node that had kept changes that the ledger's log lacks")
	if err != nil {
		return nil, err
	}
	encoded.PreviousVersion = s.Version
	encoded.IsRecovered = true
	// The edges have used the windows of s if the ledger has resumed with a version that supersedes the number of held.
	var notes []string
	if conflict := s.requireFixedRealignments(held.Topology, now); conflict != nil && backup == nil && held.Version <= s.Version {
		notes = append(notes, fmt.Sprint("discarded: ", conflict))
		if err := setRealignments(encoded, s.Topology.Deployment.Budget.Realignments); err != nil {
			return nil, err
		}
	}
	recovered, err := Decode(encoded)
	if err != nil {
		return nil, err
	}
	if err := recovered.Topology.Deployment.ValidateChange(&continued); err != nil {
		return nil, err
	}
	changes, err := recovered.listChanges(s)
	encoded.Changes = slices.Concat(changes, notes)
	return encoded, err
}

func setRealignments(encoded *message.Settings, realignments []config.Realignment) error {
	deployment, err := parseDeployment(encoded)
	if err != nil {
		return err
	}
	deployment.Budget.Realignments = realignments
	encoded.DeploymentYaml, err = deployment.Marshal()
	return err
}

// listChanges describes the overrides and fields in which s differs from previous.
func (s *Settings) listChanges(previous *Settings) (changes []string, err error) {
	appendMissing := func(overrides, others []*Override, verb string) {
		for _, override := range overrides {
			if !slices.ContainsFunc(others, func(other *Override) bool { return other.Id == override.Id }) {
				changes = append(changes, fmt.Sprintf("override %d %s: %s", override.Id, verb, override))
			}
		}
	}
	appendMissing(previous.Overrides, s.Overrides, "ended")
	appendMissing(s.Overrides, previous.Overrides, "added")
	differences, err := s.Topology.Deployment.ListDifferences(previous.Topology.Deployment)
	for _, difference := range differences {
		changes = append(changes, difference.String())
	}
	return changes, err
}

// buildCopy returns the revision of s as version of generation, with the nodes and the appended entries of placement.
func (s *Settings) buildCopy(placement *Settings, generation *message.Generation, version uint64, now clock.Millis, reason string) (*message.Settings, error) {
	draft, err := NewDraft(s, now, systemAuthor, reason)
	if err != nil {
		return nil, err
	}
	draft.next.Version = version
	draft.next.Generation = generation
	draft.next.PreviousVersion = s.Version
	draft.next.Revision = s.GetRevision()
	copied := draft.Deployment
	file := placement.Topology.Deployment
	copied.AppendNewEntries(file)
	if len(file.Regions) == len(copied.Regions) && len(file.Pops) == len(copied.Pops) {
		copied.Nodes = slices.Clone(file.Nodes)
	} else {
		copied.Nodes = s.mergeNodes(copied.Nodes, file.Nodes)
	}
	copied.ReplicaCount = file.ReplicaCount
	// An operator may have changed edges or pop-agents since the restore.
	ranks := placement.decodeFieldRanks()
	if err := draft.copyLaterFields(file, ranks, isPlacementField); err != nil {
		return nil, err
	}
	draft.ranks.copyRanks(ranks, isPlacementField)
	copied = draft.Deployment
	// A restored ledger has only the voters of placement, and a name with another role has left its groups.
	for _, node := range slices.Concat(s.ListDepartingNodes(), s.Topology.Deployment.Nodes) {
		id := topology.NodeID(node.Name)
		placed := placement.Topology.FindNode(id)
		if node.Role == config.RoleLedger && placement.FindReplicaNode(id) == nil || placed != nil && placed.Role != node.Role {
			draft.departedNames = append(draft.departedNames, node.Name)
		}
	}
	if err := copied.Validate(); err != nil {
		return nil, err
	}
	draft.dropBlockingOverrides()
	encoded, _, err := draft.Build()
	return encoded, err
}

// mergeNodes combines the nodes of s with those of an outdated file, whose edges and pop-agents would leave the later regions
// and PoPs of s unserved. So those get only the regions and PoPs that s lacks.
func (s *Settings) mergeNodes(ownNodes, fileNodes []config.Node) []config.Node {
	own := s.Topology.Deployment
	hasRegion := func(name string) bool {
		return slices.ContainsFunc(own.Regions, func(region config.Region) bool { return region.Name == name })
	}
	hasPop := func(name string) bool {
		return slices.ContainsFunc(own.Pops, func(pop config.Pop) bool { return pop.Name == name })
	}
	servesClients := func(node config.Node) bool { return node.Role == config.RoleEdge || node.Role == config.RolePopAgent }
	merged := append(slices.DeleteFunc(slices.Clone(fileNodes), servesClients),
		slices.DeleteFunc(ownNodes, func(node config.Node) bool { return !servesClients(node) })...)
	for _, node := range fileNodes {
		node.Regions = slices.DeleteFunc(slices.Clone(node.Regions), hasRegion)
		node.Pops = slices.DeleteFunc(slices.Clone(node.Pops), hasPop)
		node.StandbyPops = slices.DeleteFunc(slices.Clone(node.StandbyPops), hasPop)
		if index := slices.IndexFunc(merged, func(other config.Node) bool { return other.Name == node.Name }); index >= 0 {
			merged[index].Regions = slices.Concat(merged[index].Regions, node.Regions)
			merged[index].Pops = slices.Concat(merged[index].Pops, node.Pops)
			merged[index].StandbyPops = slices.Concat(merged[index].StandbyPops, node.StandbyPops)
		} else if len(node.Regions)+len(node.Pops)+len(node.StandbyPops) > 0 {
			merged = append(merged, node)
		}
	}
	return merged
}

// dropBlockingOverrides ends each override that, with the earlier ones, leaves a cohort no PoP. An appended entry can cause
// that, and no ledger may be running that could undo the override.
func (d *Draft) dropBlockingOverrides() {
	var kept []*message.Override
	for _, definition := range d.overrides {
		trial := NewInitial(d.Deployment)
		var err error
		for _, added := range append(kept, definition) {
			err = cmp.Or(err, trial.addOverride(added))
		}
		if err = cmp.Or(err, trial.requirePaths(clock.Millis(d.next.ChangedAtMs))); err != nil {
			d.next.Changes = append(d.next.Changes, fmt.Sprintf("override %d ended: %v", definition.Id, err))
		} else {
			kept = append(kept, definition)
		}
	}
	d.overrides = kept
}

// isSuccessor reports whether next was based on version.
func isSuccessor(next *message.Settings, version uint64) bool {
	return next.Version > version && cmp.Or(next.PreviousVersion, next.Version-1) == version
}
