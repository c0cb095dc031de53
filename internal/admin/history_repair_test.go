package admin

import (
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/storage/durable"
)

func TestRunningLedgerRewritesDamagedHistoryFiles(t *testing.T) {
	f := newHistoryFixture(t)
	f.playIncident()
	require.NoError(t, f.store.save(f.history))
	names, err := f.store.fileSystem.List(f.store.directory)
	require.NoError(t, err)
	for _, name := range names {
		require.NoError(t, durable.WriteFile(f.store.fileSystem, f.store.getPath(name), []byte("damaged")))
	}
	for range names {
		if f.store.save(f.history) == nil {
			t.Error("the damage of a file was not reported")
		}
	}
	require.NoError(t, f.reloadHistory())
	f.requireIncidents(1)
}
