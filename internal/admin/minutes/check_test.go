package minutes

import (
	"errors"
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/durable"
)

func TestDamagedMinuteIsNeededAgainWithoutAnExport(t *testing.T) {
	image := disk.New()
	store, err := OpenStore(image, "/minutes")
	require.NoError(t, err)
	damaged, intact := newTestMinute(startTime, 1), newTestMinute(startTime+clock.Minute, 1)
	require.NoError(t, errors.Join(store.Write(damaged), store.Write(intact), store.CheckNextFiles()))
	content := damaged.Encode()
	content[len(content)-1] ^= 1
	require.NoError(t, durable.WriteFile(image, store.getPath(startTime), content))
	if err := store.CheckNextFiles(); !errors.Is(err, durable.ErrDamaged) || !store.Needs(damaged.Summary) || store.Needs(intact.Summary) {
		t.Errorf("the check gives the error %v and leaves %v, expected only the second minute", err, store.ListSummaries())
	}
}
