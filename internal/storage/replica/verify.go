package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"kiwara.example/steer/internal/storage/audit"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

// VerifyStore checks the checksums of the Raft store in dataDirectory, if it has one, and that each log's committed
// entries have the audit log's hashes. The node may be running. The audit logs of leftGroups, which are placed on other
// nodes, may have been deleted.
func VerifyStore(fileSystem vfs.FS, dataDirectory string, leftGroups []GroupID) error {
	s := newStore(fileSystem, dataDirectory)
	err := s.readLogs()
	if errors.Is(err, durable.ErrTorn) {
		// A write was in progress, unless the second read ends in the same way.
		s = newStore(fileSystem, dataDirectory)
		err = s.readLogs()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w", s.path, err)
	}
	for _, id := range listSortedKeys(s.logs) {
		log := s.logs[id]
		for _, index := range []uint64{log.base.Index, log.commit} {
			audited, found := audit.NewLog(fileSystem, dataDirectory, uint32(id)).ReadPosition(index)
			if found && audited != log.computePosition(index) {
				return fmt.Errorf("%s and the audit log of group %d differ at record %d", s.path, id, index)
			}
			if !found && index > 0 && index == log.base.Index && !slices.Contains(leftGroups, id) {
				return fmt.Errorf("%s continues from record %d of group %d, which the audit log lacks", s.path, index, id)
			}
		}
	}
	return nil
}
