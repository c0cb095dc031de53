package archive

import (
	"bytes"
	"fmt"
	"path/filepath"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
)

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
