package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// Default is the operating system's file system.
var Default FS = systemFS{}

type systemFS struct{}

func openFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(name, flags, 0o666)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (systemFS) Create(name string) (File, error) {
	// os.Remove would also remove an empty directory.
	if err := unix.Unlink(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, &fs.PathError{Op: "unlink", Path: name, Err: err}
	}
	return openFile(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

func (systemFS) Open(name string) (File, error) { return openFile(name, os.O_RDONLY) }
func (systemFS) OpenReadWrite(name string) (File, error) {
	return openFile(name, os.O_RDWR|os.O_CREATE)
}
func (systemFS) Rename(oldName, newName string) error         { return os.Rename(oldName, newName) }
func (systemFS) Remove(name string) error                     { return os.Remove(name) }
func (systemFS) RemoveAll(name string) error                  { return os.RemoveAll(name) }
func (systemFS) MkdirAll(name string, mode fs.FileMode) error { return os.MkdirAll(name, mode) }
func (systemFS) Stat(name string) (fs.FileInfo, error)        { return os.Stat(name) }

func (systemFS) List(directory string) (names []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

// Lock takes a lock of the open file and not of the process, so that it also excludes a second use in this process.
func (systemFS) Lock(name string) (io.Closer, error) {
	file, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), setOpenFileLock, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (systemFS) GetDiskUsage(name string) (DiskUsage, error) {
	var device unix.Statfs_t
	err := unix.Statfs(name, &device)
	return DiskUsage{AvailableBytes: device.Bavail * uint64(device.Bsize), TotalBytes: device.Blocks * uint64(device.Bsize)}, err
}
