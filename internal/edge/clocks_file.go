package edge

import (
	"errors"
	"io/fs"
	"path/filepath"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
)

// clockStoreInterval is the time between two writes of the clocks file.
const clockStoreInterval = 10 * clock.Second

func buildClocksPath(env role.Environment) string {
	return filepath.Join(env.DataDirectory, datadir.ClocksFile)
}

// loadFile treats each record of the clocks file as a message from the process that wrote it. The machine's monotonic clock takes the part of
// the link: two clocks differ by as much as their offsets from it. After a reboot, the offsets differ by the earlier uptime.
func (t *clockTable) loadFile(env role.Environment) {
	stored := &message.StoredClocks{}
	if err := durable.ReadMessage(env.FileSystem, buildClocksPath(env), stored); err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			env.Logger.Warn("stored clocks are unreadable", "error", err)
		}
		return
	}
	for _, record := range append(stored.Predecessors, stored) {
		storedAt := clock.Millis(record.StoredAtMs)
		if (env.GetClockOffset()-clock.Millis(record.ClockOffsetMs)).Abs() <= clock.MaxSkew && env.StartedAt-storedAt <= player.ProofLifetime {
			t.recordProven(storedAt, record.ObservedClocks...)
			t.recordPeer(storedAt, record.Clock)
			record.Predecessors = nil
			t.predecessors = append(t.predecessors, record)
		}
	}
}

// storeFile starts a write of the clocks file if one is due. No grant waits for it.
func (t *clockTable) storeFile(now clock.Millis, env role.Environment) {
	if now-t.storedAt < clockStoreInterval || !t.write.IsDone() {
		return
	}
	t.storedAt = now
	content := &message.StoredClocks{
		StoredAtMs: int64(now), ClockOffsetMs: int64(env.GetClockOffset()), Clock: uint32(t.Own), ObservedClocks: t.observed.ListClocks(),
		Predecessors: t.predecessors,
	}
	t.write = env.RunInBackground.Start(func() error {
		err := durable.WriteMessage(env.FileSystem, buildClocksPath(env), content)
		if err != nil {
			env.Logger.Warn("clocks not stored", "error", err)
		}
		return err
	})
}
