package replica

import (
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failStopFS hides write errors from Pebble, which answers them with a panic, an exit or an endless retry. It keeps
// the first error for the store to report, and from then on discards all changes, so the disk stays as a crash at that
// moment would have left it.
type failStopFS struct {
	vfs.FS
	failure atomic.Pointer[error]
}

func newFailStopFS(fileSystem vfs.FS) *failStopFS { return &failStopFS{FS: fileSystem} }

func (f *failStopFS) recordFailure(err error) {
	if err != nil {
		f.failure.CompareAndSwap(nil, &err)
	}
}

func (f *failStopFS) getFailure() error {
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// runChange calls change unless an earlier one failed, and reports whether it succeeded.
func (f *failStopFS) runChange(change func() error) bool {
	if f.getFailure() == nil {
		f.recordFailure(change())
	}
	return f.getFailure() == nil
}

func (f *failStopFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	f.runChange(func() error {
		file, err = f.FS.Create(name, category)
		return err
	})
	if file == nil || err != nil {
		file, err = vfs.NewMem().Create("discarded", category)
	}
	return &failStopFile{file, f}, err
}

// ReuseForWrite does not reuse the file: in a recycled log, Pebble cannot tell corruption from old content.
func (f *failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Remove(oldName); err != nil {
		return nil, err
	}
	return f.Create(newName, category)
}

func (f *failStopFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil {
		f.recordFailure(err)
		return nil, err
	}
	return &failStopFile{directory, f}, nil
}

// Open records an error of the environment, such as a denied permission, so that it is not taken for corruption.
func (f *failStopFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if !errors.Is(err, fs.ErrNotExist) {
		f.recordFailure(err)
	}
	return file, err
}

func (f *failStopFS) Remove(name string) error {
	if f.getFailure() != nil {
		return nil
	}
	return f.FS.Remove(name)
}

func (f *failStopFS) Rename(oldName, newName string) error {
	f.runChange(func() error { return f.FS.Rename(oldName, newName) })
	return nil
}

type failStopFile struct {
	vfs.File
	fileSystem *failStopFS
}

func (f *failStopFile) Write(data []byte) (int, error) {
	f.fileSystem.runChange(func() error {
		_, err := f.File.Write(data)
		return err
	})
	return len(data), nil
}

func (f *failStopFile) Sync() error {
	f.fileSystem.runChange(f.File.Sync)
	return nil
}

func (f *failStopFile) SyncData() error {
	f.fileSystem.runChange(f.File.SyncData)
	return nil
}

func (f *failStopFile) SyncTo(length int64) (isFullSync bool, err error) {
	f.fileSystem.runChange(func() error {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, nil
}

func (f *failStopFile) Close() error {
	f.fileSystem.recordFailure(f.File.Close())
	return nil
}
