package archive

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"kiwara.example/steer/internal/admin/minutes"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

func TestDamageOfAnyFileFailsVerifyAndBackup(t *testing.T) {
	c := runScenario(t, testScenario, nil)
	ledger := c.ListProcesses(config.RoleLedger)[0]
	sample := &message.LogChanges{Version: 7}
	stored := &message.StoredFile{FormatVersion: 2, Content: []byte{8, 1}}
	contentByName := map[string][]byte{
		datadir.LogSamplesFile:                     durable.AppendFrame(durable.AppendFrame(nil, sample), sample),
		datadir.HistoryDirectory + "/incidents.pb": durable.AppendFrame(nil, stored),
		datadir.MinuteDirectory + "/60000.pb":      minutes.NewMinute(&message.MinuteSummary{StartMs: 60_000}, []experience.Cell{{}}).Encode(),
	}
	for _, name := range datadir.MessageFiles {
		contentByName[name] = durable.AppendFrame(nil, stored)
	}
	for _, name := range []string{datadir.IdentityFile, datadir.SettingsFile, datadir.RaftStoreFile} {
		var err error
		contentByName[name], err = durable.ReadFile(ledger.GetDisk(), filepath.Join(cluster.DataDirectory, name))
		require.NoError(t, err)
	}
	for name, content := range contentByName {
		for _, mask := range []byte{0, 1} {
			source := Directory{ledger.GetDisk().Copy(), cluster.DataDirectory}
			path, written := filepath.Join(source.Path, name), bytes.Clone(content)
			written[durable.FrameHeaderSize+1] ^= mask
			require.NoError(t, errors.Join(durable.CreateDirectory(source.FileSystem, filepath.Dir(path)), durable.WriteFile(source.FileSystem, path, written)))
			_, verifyErr := source.Verify()
			_, backupErr := source.BackUp(Directory{disk.New(), "/backup"})
			for _, err := range []error{verifyErr, backupErr} {
				if (mask == 0) != (err == nil) || err != nil && !strings.Contains(err.Error(), name) {
					t.Errorf("%s with the mask %d gives the error %v", name, mask, err)
				}
			}
		}
	}
}

func TestRestoreRefusesDamagedLogSamplesBeforeItWrites(t *testing.T) {
	c := runScenario(t, testScenario, nil)
	source, image := listDirectories(c, config.RoleLedger)[0], disk.New()
	frame := durable.AppendFrame(nil, &message.LogChanges{Version: 7})
	require.NoError(t, durable.WriteFile(source.FileSystem, filepath.Join(source.Path, datadir.LogSamplesFile), append(frame[1:], frame...)))
	_, backupErr := source.BackUp(Directory{image, "/backup"})
	options := RestoreOptions{
		Topology: c.GetTopology(), Self: c.GetTopology().FindNode("ledger-1"), DeploymentID: c.GetDeploymentID(), Now: 1, BackupPaths: []string{"/backup"},
	}
	if _, err := (Directory{image, "/data"}).Restore(options); !errors.Is(backupErr, durable.ErrDamaged) || !errors.Is(err, durable.ErrDamaged) {
		t.Errorf("the backup gives the error %v and the restore %v, expected %v", backupErr, err, durable.ErrDamaged)
	}
	require.NoError(t, image.Remove(filepath.Join("/backup", datadir.LogSamplesFile)))
	require.NoError(t, image.Remove(filepath.Join("/backup", datadir.LogSamplesDigestFile)))
	_, err := Directory{image, "/data"}.Restore(options)
	require.NoError(t, err)
}

func TestShortenedLogSamplesOfABackupAreDamage(t *testing.T) {
	c := runScenario(t, testScenario, nil)
	source := listDirectories(c, config.RoleLedger)[0]
	frame := durable.AppendFrame(nil, &message.LogChanges{Version: 7})
	content := bytes.Repeat(frame, 2)
	require.NoError(t, durable.WriteFile(source.FileSystem, filepath.Join(source.Path, datadir.LogSamplesFile), content))
	options := RestoreOptions{
		Topology: c.GetTopology(), Self: c.GetTopology().FindNode("ledger-1"), DeploymentID: c.GetDeploymentID(), Now: 1, BackupPaths: []string{"/backup"},
	}
	zeroed := append(bytes.Clone(frame), make([]byte, len(frame))...)
	for _, replacement := range [][]byte{content, content[:len(content)-1], frame, zeroed, {}, nil} {
		backup, path := Directory{disk.New(), "/backup"}, filepath.Join("/backup", datadir.LogSamplesFile)
		_, err := source.BackUp(backup)
		require.NoError(t, errors.Join(err, backup.FileSystem.Remove(path)))
		if replacement != nil {
			require.NoError(t, durable.WriteFile(backup.FileSystem, path, replacement))
		}
		_, verifyErr := backup.Verify()
		_, copyErr := backup.BackUp(Directory{disk.New(), "/copy"})
		_, restoreErr := Directory{backup.FileSystem, "/data"}.Restore(options)
		for _, err := range []error{verifyErr, copyErr, restoreErr} {
			if isWhole := bytes.Equal(replacement, content); isWhole != (err == nil) || !isWhole && !errors.Is(err, durable.ErrDamaged) {
				t.Errorf("with %x in place of %x, the error is %v", replacement, content, err)
			}
		}
	}
}

func TestRestoreKeepsTheLogSamplesOfEveryBackup(t *testing.T) {
	c := runScenario(t, testScenario, nil)
	image := disk.New()
	options := RestoreOptions{Topology: c.GetTopology(), Self: c.GetTopology().FindNode("ledger-1"), DeploymentID: c.GetDeploymentID(), Now: 1}
	var expected []byte
	for index, source := range listDirectories(c, config.RoleLedger) {
		frame := durable.AppendFrame(nil, &message.LogChanges{Samples: []*message.LogSample{{Pop: uint32(index)}}})
		expected = append(expected, frame...)
		// The second frame is torn.
		require.NoError(t, durable.WriteFile(source.FileSystem, filepath.Join(source.Path, datadir.LogSamplesFile), append(frame, frame[:9]...)))
		options.BackupPaths = append(options.BackupPaths, fmt.Sprint("/backup-", index))
		_, err := source.BackUp(Directory{image, options.BackupPaths[index]})
		require.NoError(t, err)
	}
	_, err := Directory{image, "/data"}.Restore(options)
	require.NoError(t, err)
	if actual, err := durable.ReadFile(image, filepath.Join("/data", datadir.LogSamplesFile)); !bytes.Equal(actual, expected) {
		t.Errorf("the restored samples are %x with error %v, expected %x", actual, err, expected)
	}
}

// samplesFailingDisk cannot create the log samples, which a backup writes after the audit log.
type samplesFailingDisk struct{ *disk.Disk }

func (d samplesFailingDisk) Create(name string) (vfs.File, error) {
	if strings.Contains(name, datadir.LogSamplesFile) {
		return nil, errors.New("the backup was interrupted")
	}
	return d.Disk.Create(name)
}

func TestUnfinishedBackupIsRefused(t *testing.T) {
	c := runScenario(t, testScenario, nil)
	source, image := listDirectories(c, config.RoleLedger)[0], disk.New()
	require.NoError(t, durable.WriteFile(source.FileSystem, filepath.Join(source.Path, datadir.LogSamplesFile), durable.AppendFrame(nil, &message.LogChanges{Version: 7})))
	options := RestoreOptions{
		Topology: c.GetTopology(), Self: c.GetTopology().FindNode("ledger-1"), DeploymentID: c.GetDeploymentID(), Now: 1, BackupPaths: []string{"/backup"},
	}
	if _, err := source.BackUp(Directory{samplesFailingDisk{image}, "/backup"}); err == nil {
		t.Fatal("the backup has no error, expected an interruption")
	}
	_, verifyErr := Directory{image, "/backup"}.Verify()
	_, restoreErr := Directory{image, "/data"}.Restore(options)
	for _, err := range []error{verifyErr, restoreErr} {
		if !strings.Contains(fmt.Sprint(err), "did not finish") {
			t.Errorf("the error is %v, expected an unfinished backup", err)
		}
	}
}
