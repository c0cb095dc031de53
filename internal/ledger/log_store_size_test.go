package ledger

import (
	"maps"
	"math/rand/v2"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/vfs"
)

func TestLargeLogStoreIsEncodedOverSeveralFlushes(t *testing.T) {
	env := &role.Environment{FileSystem: vfs.Default, DataDirectory: t.TempDir()}
	store, err := openLogStore(env)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 1))
	addPop := func(pop topology.PopID) {
		lines := make([]linesample.Line, linesample.ExactCount)
		for index := range lines {
			lines[index] = linesample.Line{Hash: random.Uint64(), ByteCount: 1 + random.Int64N(1_000_000)}
		}
		store.AddDelivery(linesample.Key{Pop: pop}, lines)
		store.isDirty = true
	}
	for pop := range topology.PopID(40) {
		addPop(pop)
	}
	for _, pop := range []topology.PopID{0, 40} {
		store.flush(0, env)
		if pop == 0 && store.write != nil {
			t.Error("one flush has encoded all samples")
		}
		addPop(pop)
		for range 10 {
			store.flush(0, env)
		}
		reopened, err := openLogStore(env)
		require.NoError(t, err)
		if !maps.Equal(reopened.SumBytes(), store.SumBytes()) {
			t.Errorf("after the lines of PoP %d, the file has other sums than the store", pop)
		}
	}
}
