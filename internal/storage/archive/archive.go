// Package archive works on the audit logs in a controller's or ledger's data directory: it verifies, replays, prunes,
// backs up and restores them. All but Restore may run beside the node.
package archive

import (
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/controller"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/audit"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/replica"
	"kiwara.example/steer/internal/storage/vfs"
)

// maxWorkerCount leaves cores to a node that runs on the same machine, and bounds the memory of a replay.
const maxWorkerCount = 8

// Directory is a data directory, or a backup of one.
type Directory struct {
	FileSystem vfs.FS
	Path       string
}

// Result is the outcome of an operation on one group's log.
type Result struct {
	Group uint32
	audit.Summary
	Err error
}

func (d Directory) getLog(group uint32) audit.Log { return audit.NewLog(d.FileSystem, d.Path, group) }

func (d Directory) listGroups() ([]uint32, error) {
	groups, err := audit.ListGroups(d.FileSystem, d.Path)
	if err == nil && len(groups) == 0 && !d.isControllerWithoutShards() {
		err = fmt.Errorf("%s has no audit log; expected the data directory of a controller or ledger, or a backup", d.Path)
	}
	return groups, err
}

// isControllerWithoutShards reports whether d belongs to a controller on which its stored settings place no shard.
func (d Directory) isControllerWithoutShards() bool {
	stored, err := datadir.ReadSettings(d.FileSystem, d.Path)
	return err == nil && len(d.listLeftShards()) == len(stored.Topology.Shards)
}

func countWorkers() int { return min(runtime.GOMAXPROCS(0), maxWorkerCount) }

// runOnGroups returns one result per group, and the errors of all.
func (d Directory) runOnGroups(operation func(group uint32) (audit.Summary, error)) ([]Result, error) {
	groups, err := d.listGroups()
	results := make([]Result, len(groups))
	var workers errgroup.Group
	workers.SetLimit(countWorkers())
	for index, group := range groups {
		workers.Go(func() error {
			results[index].Group = group
			results[index].Summary, results[index].Err = operation(group)
			return nil
		})
	}
	_ = workers.Wait() // The errors are in results.
	for _, result := range results {
		if result.Err != nil {
			err = errors.Join(err, fmt.Errorf("group %d: %w", result.Group, result.Err))
		}
	}
	return results, err
}

// Verify checks every file: each record of each group, each snapshot against a replay, the Raft store, the log
// samples and the small files.
func (d Directory) Verify() ([]Result, error) {
	results, err := d.verifyAuditLogs()
	return results, errors.Join(err, replica.VerifyStore(d.FileSystem, d.Path, d.listLeftShards()), d.verifyFrames(datadir.LogSamplesFile),
		d.verifyLogSamplesDigest(), d.verifySmallFiles())
}

// listLeftShards returns the shards that a controller's stored settings place on other nodes. verifySmallFiles reports
// the errors of the files that it reads.
func (d Directory) listLeftShards() (left []replica.GroupID) {
	identity, _ := datadir.ReadIdentity(d.FileSystem, d.Path)
	stored, err := datadir.ReadSettings(d.FileSystem, d.Path)
	if err != nil || identity.GetRole() != string(config.RoleController) {
		return nil
	}
	for _, group := range controller.ListGroups(stored.Topology) {
		if !slices.Contains(group.Members, topology.NodeID(identity.Node)) {
			left = append(left, group.ID)
		}
	}
	return left
}

func (d Directory) verifyAuditLogs() ([]Result, error) {
	return d.runOnGroups(func(group uint32) (audit.Summary, error) {
		isLedger, err := d.isLedgerLog(group)
		if err != nil {
			return audit.Summary{}, err
		}
		return d.getLog(group).Verify(func() audit.StateMachine {
			if isLedger {
				return ledger.NewState()
			}
			return controller.NewStateMachine(nil)
		})
	})
}

func (d Directory) isLedgerLog(group uint32) (bool, error) {
	kind, err := d.getLog(group).ReadKind()
	return kind == ledger.NewState().GetKind(), err
}

// Prune deletes old segments of every group. Each result has only FirstIndex.
func (d Directory) Prune(before clock.Millis) ([]Result, error) {
	spans := replica.ReadSpans(d.FileSystem, d.Path)
	return d.runOnGroups(func(group uint32) (summary audit.Summary, err error) {
		summary.FirstIndex, err = d.getLog(group).Prune(before, spans[replica.GroupID(group)])
		return summary, err
	})
}

// BackUp copies every group's log, the log samples and the node's identity, settings and freeze order to destination, which must have none,
// and verifies the copy and the checksums of the other files.
func (d Directory) BackUp(destination Directory) ([]Result, error) {
	if existing, err := audit.ListGroups(destination.FileSystem, destination.Path); err != nil || len(existing) > 0 {
		return nil, errors.Join(err, fmt.Errorf("%s must be a new directory", destination.Path))
	}
	if _, err := d.listGroups(); err != nil {
		return nil, err
	}
	// The empty digest marks the backup as unfinished until copyLogSamples has replaced it.
	if err := errors.Join(durable.CreateDirectory(destination.FileSystem, destination.Path), destination.writeLogSamplesDigest(nil)); err != nil {
		return nil, err
	}
	identity, err := datadir.ReadIdentity(d.FileSystem, d.Path)
	if identity != nil {
		// verifySmallFiles reports a damaged freeze order.
		freeze, _ := d.readFreeze(identity.DeploymentId)
		err = errors.Join(datadir.WriteIdentity(destination.FileSystem, destination.Path, identity), destination.writeFreeze(freeze, identity.DeploymentId))
	}
	// The settings tell a restore which shards the node had left.
	if stored, readErr := datadir.ReadSettings(d.FileSystem, d.Path); identity != nil && readErr == nil {
		err = errors.Join(err, durable.WriteMessage(destination.FileSystem, filepath.Join(destination.Path, datadir.SettingsFile), stored.GetMessage()))
	}
	if err != nil {
		return nil, err
	}
	results, err := d.runOnGroups(func(group uint32) (audit.Summary, error) { return d.getLog(group).CopyTo(destination.getLog(group)) })
	if err == nil && !slices.ContainsFunc(results, func(result Result) bool { return result.FirstIndex > 0 }) && !destination.isControllerWithoutShards() {
		err = fmt.Errorf("%s holds no record yet; back up a replica that is ready", d.Path)
	}
	if err != nil {
		return results, err
	}
	// The samples are copied last, so that they have the lines of the copied sums.
	if err := d.copyLogSamples(destination); err != nil {
		return results, err
	}
	if err := errors.Join(d.verifyFrames(datadir.RaftStoreFile), d.verifySmallFiles()); err != nil {
		return results, fmt.Errorf("the backup has every record and log sample, but its source has damaged files: %w", err)
	}
	return results, nil
}
