package spendlimit

import (
	"errors"
	"io/fs"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/durable"
)

// MessageFile keeps the newest of a series of messages on the edge's disk.
type MessageFile[M proto.Message] struct {
	// Newest is nil if the disk had no message, and none has been stored.
	Newest M
	env    role.Environment
	path   string
	// written is the content of the last write.
	written M
	write   *durable.Task
}

// OpenMessageFile reads the file name in the data directory into found.
func OpenMessageFile[M proto.Message](env role.Environment, name string, found M) MessageFile[M] {
	f := MessageFile[M]{env: env, path: filepath.Join(env.DataDirectory, name)}
	if err := durable.ReadMessage(env.FileSystem, f.path, found); err == nil {
		f.Newest, f.written = found, found
	} else if !errors.Is(err, fs.ErrNotExist) {
		env.Logger.Warn("file not read", "path", f.path, "error", err)
	}
	return f
}

// Store reports whether the disk has content. If not, it starts to write it unless the disk is busy, so the caller must repeat it.
func (f *MessageFile[M]) Store(content M) (isStored bool) {
	f.Newest = content
	if !f.write.IsDone() {
		return false
	}
	if f.write.Wait() == nil && proto.Equal(content, f.written) {
		return true
	}
	f.written = content
	env, path := f.env, f.path
	f.write = env.RunInBackground.Start(func() error {
		err := durable.WriteMessage(env.FileSystem, path, content)
		if err != nil {
			env.Logger.Error("file not stored", "path", path, "error", err)
		}
		return err
	})
	return false
}
