// Package vfs is the part of a file system that a node uses, so that a simulation can replace it.
package vfs

import (
	"io"
	"io/fs"
)

// File is an open file or directory.
type File interface {
	fs.File
	io.ReaderAt
	io.Writer
	io.WriterAt
	// Sync makes the content of a file, or the names in a directory, durable.
	Sync() error
}

// FS is a file system. The methods without a comment behave as the functions of package os.
type FS interface {
	// Create replaces an existing file by a new one, so a reader that has it open keeps its content.
	Create(name string) (File, error)
	Open(name string) (File, error)
	// OpenReadWrite creates the file if it does not exist.
	OpenReadWrite(name string) (File, error)
	Rename(oldName, newName string) error
	Remove(name string) error
	RemoveAll(name string) error
	MkdirAll(name string, mode fs.FileMode) error
	Stat(name string) (fs.FileInfo, error)
	// List returns the sorted names in directory.
	List(directory string) ([]string, error)
	// Lock creates the file and locks it until Close. It fails if the file is locked.
	Lock(name string) (io.Closer, error)
	GetDiskUsage(name string) (DiskUsage, error)
}

// DiskUsage is the size of the device that holds a file.
type DiskUsage struct {
	AvailableBytes, TotalBytes uint64
}
