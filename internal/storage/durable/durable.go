// Package durable has the file operations on a vfs.FS whose results survive a power loss.
package durable

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"

	"kiwara.example/steer/internal/storage/vfs"
)

// DirectoryMode is the permission of the directories that hold a node's data.
const DirectoryMode = 0o750

// ReadFile returns the content of the file at path.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := bytes.NewBuffer(make([]byte, 0, info.Size()+bytes.MinRead))
	_, err = content.ReadFrom(file)
	return content.Bytes(), err
}

// WriteFile atomically creates or replaces the file at path.
func WriteFile(fileSystem vfs.FS, path string, content []byte) error {
	temporaryPath := path + ".tmp"
	if err := StageFile(fileSystem, temporaryPath, content); err != nil {
		return err
	}
	return Rename(fileSystem, temporaryPath, path)
}

// StageFile writes and syncs a file that is to be renamed. After an error, the file takes no space.
func StageFile(fileSystem vfs.FS, path string, content []byte) error {
	file, err := fileSystem.Create(path)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	err = errors.Join(err, syncAndClose(file))
	if err != nil {
		return errors.Join(err, fileSystem.Remove(path))
	}
	return nil
}

// Rename durably renames a file or directory within its parent directory.
func Rename(fileSystem vfs.FS, oldPath, newPath string) error {
	if err := fileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, filepath.Dir(newPath))
}

// IsUnreadable reports whether err, from reading a file, is a defect of that file, which a peer's copy can replace. A
// lack of descriptors or memory is not.
func IsUnreadable(err error) bool {
	code, ok := errors.AsType[syscall.Errno](err)
	return ok && code != syscall.ENOENT && !IsTransient(err)
}

// IsTransient reports whether err is a lack of descriptors or memory, or an interruption, which says nothing about a file.
func IsTransient(err error) bool {
	code, ok := errors.AsType[syscall.Errno](err)
	return ok && (code == syscall.ENOMEM || code.Temporary())
}

// IsDiskFull reports whether err is a lack of space or of quota.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// SetAsideUnreadable renames the file at path, which cannot be read, so that a new one can take its name.
func SetAsideUnreadable(fileSystem vfs.FS, path string) error {
	return fileSystem.Rename(path, path+".unreadable")
}

// SyncFile makes the content of the file at path durable.
func SyncFile(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	return syncAndClose(file)
}

// SyncDirectory makes the names in the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	return syncAndClose(directory)
}

// CreateDirectory creates the directory at path and its missing parents.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	parent := filepath.Dir(path)
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := CreateDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, DirectoryMode); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}

func syncAndClose(file vfs.File) error { return errors.Join(file.Sync(), file.Close()) }
