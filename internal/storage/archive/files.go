package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"kiwara.example/steer/internal/admin/minutes"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

// ignoreMissing returns nil for a file that does not exist. Most files are optional, and a running node deletes old ones.
func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// readFrames returns the frames of the file name, to which a running node may be appending.
func (d Directory) readFrames(name string) ([][]byte, error) {
	path := filepath.Join(d.Path, name)
	content, err := durable.ReadFile(d.FileSystem, path)
	if err != nil {
		return nil, ignoreMissing(err)
	}
	frames, err := durable.SplitFrames(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; a running node repairs the file, and each other replica has a copy", path, err)
	}
	return frames, nil
}

func (d Directory) verifyFrames(name string) error {
	_, err := d.readFrames(name)
	return err
}

func (d Directory) verifySmallFiles() error {
	err := errors.Join(d.verifyDirectory(datadir.HistoryDirectory, d.verifyMessage), d.verifyDirectory(datadir.MinuteDirectory, d.verifyMinute))
	if _, statErr := d.FileSystem.Stat(filepath.Join(d.Path, datadir.IdentityFile)); errors.Is(statErr, fs.ErrNotExist) {
		// The files of format version 1 have no checksum.
		return err
	}
	for _, name := range datadir.MessageFiles {
		err = errors.Join(err, ignoreMissing(d.verifyMessage(filepath.Join(d.Path, name))))
	}
	return err
}

func (d Directory) verifyDirectory(directory string, verifyFile func(path string) error) error {
	names, err := d.FileSystem.List(filepath.Join(d.Path, directory))
	errs := []error{ignoreMissing(err)}
	for _, name := range names {
		if strings.HasSuffix(name, datadir.MessageSuffix) {
			errs = append(errs, ignoreMissing(verifyFile(filepath.Join(d.Path, directory, name))))
		}
	}
	return errors.Join(errs...)
}

func (d Directory) verifyMessage(path string) error {
	return durable.ReadMessage(d.FileSystem, path, &emptypb.Empty{})
}

func (d Directory) verifyMinute(path string) error {
	content, err := durable.ReadFile(d.FileSystem, path)
	if err != nil {
		return err
	}
	if _, err := minutes.Decode(content); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// copyLogSamples copies any damage too, so that a restore refuses the backup.
func (d Directory) copyLogSamples(destination Directory) error {
	if err := d.verifyLogSamplesSize(); err != nil {
		return err
	}
	content, err := durable.ReadFile(d.FileSystem, filepath.Join(d.Path, datadir.LogSamplesFile))
	if err != nil {
		return ignoreMissing(err)
	}
	size := wrapperspb.Int64(int64(len(content)))
	if err := durable.WriteMessage(destination.FileSystem, filepath.Join(destination.Path, datadir.LogSamplesSizeFile), size); err != nil {
		return err
	}
	if err := durable.WriteFile(destination.FileSystem, filepath.Join(destination.Path, datadir.LogSamplesFile), content); err != nil {
		return err
	}
	return destination.verifyFrames(datadir.LogSamplesFile)
}

// verifyLogSamplesSize accepts any size in a data directory, and in a backup of an earlier release.
func (d Directory) verifyLogSamplesSize() error {
	var expected wrapperspb.Int64Value
	if err := durable.ReadMessage(d.FileSystem, filepath.Join(d.Path, datadir.LogSamplesSizeFile), &expected); err != nil {
		return ignoreMissing(err)
	}
	path := filepath.Join(d.Path, datadir.LogSamplesFile)
	content, err := durable.ReadFile(d.FileSystem, path)
	if ignoreMissing(err) == nil && int64(len(content)) != expected.Value {
		return fmt.Errorf("%s: %w: it has %d bytes, and %s expects %d", path, durable.ErrDamaged, len(content), datadir.LogSamplesSizeFile, expected.Value)
	}
	return ignoreMissing(err)
}

// mergeLogSamples returns a file with the log samples of the directories at paths. Without them, a restored ledger could not
// tell a new line from one that its sums already have.
func mergeLogSamples(fileSystem vfs.FS, paths []string) ([]byte, error) {
	var merged [][]byte
	for _, path := range paths {
		backup := Directory{fileSystem, path}
		frames, err := backup.readFrames(datadir.LogSamplesFile)
		if err = errors.Join(err, backup.verifyLogSamplesSize()); err != nil {
			return nil, err
		}
		merged = append(merged, frames...)
	}
	return bytes.Join(merged, nil), nil
}
