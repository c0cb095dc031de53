package archive

import (
	"bytes"
	"crypto/sha256"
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
	if err := d.verifyLogSamplesDigest(); err != nil {
		return err
	}
	content, err := durable.ReadFile(d.FileSystem, filepath.Join(d.Path, datadir.LogSamplesFile))
	if err == nil {
		err = durable.WriteFile(destination.FileSystem, filepath.Join(destination.Path, datadir.LogSamplesFile), content)
	} else {
		err = ignoreMissing(err)
	}
	if err != nil {
		return err
	}
	digest := sha256.Sum256(content)
	return errors.Join(destination.writeLogSamplesDigest(digest[:]), destination.verifyFrames(datadir.LogSamplesFile))
}

func (d Directory) writeLogSamplesDigest(digest []byte) error {
	return durable.WriteMessage(d.FileSystem, filepath.Join(d.Path, datadir.LogSamplesDigestFile), wrapperspb.Bytes(digest))
}

// verifyLogSamplesDigest accepts any content in a data directory, and in a backup of an earlier release.
func (d Directory) verifyLogSamplesDigest() error {
	var expected wrapperspb.BytesValue
	if err := durable.ReadMessage(d.FileSystem, filepath.Join(d.Path, datadir.LogSamplesDigestFile), &expected); err != nil {
		return ignoreMissing(err)
	}
	if len(expected.Value) == 0 {
		return fmt.Errorf("%s: %w: steer backup did not finish it", d.Path, durable.ErrDamaged)
	}
	path := filepath.Join(d.Path, datadir.LogSamplesFile)
	content, err := durable.ReadFile(d.FileSystem, path)
	if digest := sha256.Sum256(content); ignoreMissing(err) == nil && !bytes.Equal(digest[:], expected.Value) {
		return fmt.Errorf("%s: %w: its %d bytes do not match %s", path, durable.ErrDamaged, len(content), datadir.LogSamplesDigestFile)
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
		if err = errors.Join(err, backup.verifyLogSamplesDigest()); err != nil {
			return nil, err
		}
		merged = append(merged, frames...)
	}
	return bytes.Join(merged, nil), nil
}
