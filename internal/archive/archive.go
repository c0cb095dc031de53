// Package archive works on the audit logs in a controller's or ledger's data directory: it verifies, replays, prunes,
// backs up and restores them. All but Restore may run beside the node.
package archive

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"kiwara.example/steer/internal/audit"
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/controller"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/replica"
	"kiwara.example/steer/internal/topology"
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
	if err == nil && len(groups) == 0 {
		err = fmt.Errorf("%s has no audit log; expected the data directory of a controller or ledger, or a backup", d.Path)
	}
	return groups, err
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

// Verify checks every record of every group, and every snapshot against a replay.
func (d Directory) Verify() ([]Result, error) {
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
	return d.runOnGroups(func(group uint32) (summary audit.Summary, err error) {
		summary.FirstIndex, err = d.getLog(group).Prune(before)
		return summary, err
	})
}

// BackUp copies every group's log to destination, which must have none, and verifies the copy.
func (d Directory) BackUp(destination Directory) ([]Result, error) {
	if existing, err := audit.ListGroups(destination.FileSystem, destination.Path); err != nil || len(existing) > 0 {
		return nil, errors.Join(err, fmt.Errorf("%s must be a new directory", destination.Path))
	}
	return d.runOnGroups(func(group uint32) (audit.Summary, error) { return d.getLog(group).CopyTo(destination.getLog(group)) })
}

// Restore rebuilds the node self in d, which must be empty, from backups on the same file system. It returns the last
// index of each restored group. The groups start halted.
func (d Directory) Restore(t *topology.Topology, self *topology.Node, backupPaths []string, now clock.Millis) (map[replica.GroupID]uint64, error) {
	const reason = "restored from a backup"
	options := replica.RestoreOptions{FileSystem: d.FileSystem, DataDirectory: d.Path, Self: topology.NodeID(self.Name),
		BackupDirectories: backupPaths, Now: now}
	switch self.Role {
	case config.RoleController:
		options.Groups = controller.ListGroups(t)
		options.EncodeHalt = func(term uint64) []byte { return controller.EncodeHalt(now, term, reason) }
	case config.RoleLedger:
		options.Groups = ledger.ListGroups(t)
		options.EncodeHalt = func(term uint64) []byte {
			return message.Encode(&message.LedgerRecord{Change: &message.LedgerRecord_Halt{
				Halt: &message.Halt{Term: term, AtMs: int64(now), Reason: reason}}})
		}
	default:
		return nil, fmt.Errorf("%s has role %s; only controllers and ledgers are restored", self.Name, self.Role)
	}
	for _, path := range backupPaths {
		if err := (Directory{d.FileSystem, path}).requireRole(self.Role); err != nil {
			return nil, err
		}
	}
	return replica.Restore(options)
}

func (d Directory) requireRole(role config.Role) error {
	groups, err := d.listGroups()
	if err != nil {
		return err
	}
	isLedger, err := d.isLedgerLog(groups[0])
	if err == nil && isLedger != (role == config.RoleLedger) {
		err = fmt.Errorf("%s is not the backup of a %s", d.Path, role)
	}
	return err
}
