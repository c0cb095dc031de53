package spendlimit

import (
	"errors"
	"io/fs"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
)

// floorBoundStore keeps Allowance.FloorBound on the edge's disk.
type floorBoundStore struct {
	env role.Environment
	// newest is nil if the disk had none, and no allowance has arrived.
	newest *message.FloorBound
	// written is the content of the last write.
	written *message.FloorBound
	write   *durable.Task
}

func openFloorBoundStore(env role.Environment) floorBoundStore {
	found := &message.FloorBound{}
	if err := durable.ReadMessage(env.FileSystem, filepath.Join(env.DataDirectory, datadir.FloorBoundFile), found); err != nil {
		found = nil
		if !errors.Is(err, fs.ErrNotExist) {
			env.Logger.Warn("floor bound not read", "error", err)
		}
	}
	return floorBoundStore{env: env, newest: found, written: found}
}

// store starts to write bound, unless the disk has it or is busy. The next allowance repeats it.
func (s *floorBoundStore) store(bound *message.FloorBound) {
	s.newest = bound
	if !s.write.IsDone() || s.write.Wait() == nil && proto.Equal(bound, s.written) {
		return
	}
	s.written = bound
	env := s.env
	s.write = env.RunInBackground.Start(func() error {
		err := durable.WriteMessage(env.FileSystem, filepath.Join(env.DataDirectory, datadir.FloorBoundFile), bound)
		if err != nil {
			env.Logger.Error("floor bound not stored", "error", err)
		}
		return err
	})
}
