package vfs

import (
	"errors"
	"io"
	"io/fs"
	"sync"
	"testing/fstest"
)

// NewMemory returns an empty file system for a node without a disk. Its names are relative, and it only creates files whole,
// reads them and renames them. Any other change fails with errors.ErrUnsupported.
func NewMemory() FS { return &memoryFS{files: fstest.MapFS{}} }

type memoryFS struct {
	mutex sync.Mutex
	// files has entries that are replaced, and never modified.
	files fstest.MapFS
}

// memoryFile reads the content that name had when it was opened, and appends to its present content.
type memoryFile struct {
	fs.File
	owner *memoryFS
	name  string
}

func (m *memoryFS) Create(name string) (File, error) {
	m.mutex.Lock()
	m.files[name] = &fstest.MapFile{}
	m.mutex.Unlock()
	return m.Open(name)
}

func (m *memoryFS) Open(name string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	file, err := m.files.Open(name)
	if err != nil {
		return nil, err
	}
	return &memoryFile{file, m, name}, nil
}

func (m *memoryFS) Rename(oldName, newName string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	file := m.files[oldName]
	if file == nil {
		return &fs.PathError{Op: "rename", Path: oldName, Err: fs.ErrNotExist}
	}
	delete(m.files, oldName)
	m.files[newName] = file
	return nil
}

func (m *memoryFS) Stat(name string) (fs.FileInfo, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.files.Stat(name)
}

// GetDiskUsage returns a total of 0, which stands for an unknown size.
func (*memoryFS) GetDiskUsage(string) (DiskUsage, error) { return DiskUsage{}, nil }

func (*memoryFS) OpenReadWrite(string) (File, error)   { return nil, errors.ErrUnsupported }
func (*memoryFS) Remove(string) error                  { return errors.ErrUnsupported }
func (*memoryFS) RemoveAll(string) error               { return errors.ErrUnsupported }
func (*memoryFS) MkdirAll(string, fs.FileMode) error   { return errors.ErrUnsupported }
func (*memoryFS) List(string) ([]string, error)        { return nil, errors.ErrUnsupported }
func (*memoryFS) Lock(string) (io.Closer, error)       { return nil, errors.ErrUnsupported }
func (*memoryFile) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }
func (*memoryFile) ReadAt([]byte, int64) (int, error)  { return 0, errors.ErrUnsupported }
func (*memoryFile) Sync() error                        { return nil }

func (f *memoryFile) Write(data []byte) (int, error) {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	f.owner.files[f.name] = &fstest.MapFile{Data: append(f.owner.files[f.name].Data, data...)}
	return len(data), nil
}
