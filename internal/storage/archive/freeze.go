package archive

import (
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/audit"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

// readFreeze returns nil unless d has a freeze order that is known to be of the deployment deploymentID.
func (d Directory) readFreeze(deploymentID string) (*message.Freeze, error) {
	order := &message.Freeze{}
	ownerID, err := durable.ReadOwnedMessage(d.FileSystem, filepath.Join(d.Path, datadir.FreezeFile), order)
	if err != nil || ownerID != deploymentID || order.ChangedAtMs == 0 {
		return nil, ignoreMissing(err)
	}
	return order, nil
}

// writeFreeze does nothing if order is nil.
func (d Directory) writeFreeze(order *message.Freeze, deploymentID string) error {
	if order == nil {
		return nil
	}
	return durable.WriteOwnedMessage(d.FileSystem, filepath.Join(d.Path, datadir.FreezeFile), order, deploymentID)
}

// findNewestFreeze returns the newest freeze order of the directories at paths, or nil.
func findNewestFreeze(fileSystem vfs.FS, paths []string, deploymentID string) (newest *message.Freeze, err error) {
	for _, path := range paths {
		backup := Directory{fileSystem, path}
		order, err := backup.readFreeze(deploymentID)
		// The files of format version 1, which has no identity, have no checksum and no owner.
		if identity, _ := datadir.ReadIdentity(fileSystem, path); err != nil && identity != nil {
			return nil, err
		}
		if status.CompareFreezes(order, newest) > 0 {
			newest = order
		}
	}
	return newest, nil
}

// freezeFinder is an audit.Consumer that keeps the newest freeze order of a ledger's log.
type freezeFinder struct{ newest *message.Freeze }

func (*freezeFinder) Restore([]byte) error { return nil }

func (f *freezeFinder) Apply(entry audit.Entry) {
	var record message.LedgerRecord
	if proto.Unmarshal(entry.Data, &record) == nil && status.CompareFreezes(record.GetFreeze(), f.newest) > 0 {
		f.newest = record.GetFreeze()
	}
}

// findAuditedFreeze returns known, or the order of the time auditedAt in log if that is newer. The backups of earlier releases have
// no other copy of it.
func findAuditedFreeze(log audit.Log, auditedAt clock.Millis, known *message.Freeze) (*message.Freeze, error) {
	if int64(auditedAt) <= known.GetChangedAtMs() {
		return known, nil
	}
	finder := freezeFinder{known}
	err := log.Replay(auditedAt-clock.MaxSkew, audit.End, &finder)
	return finder.newest, err
}
