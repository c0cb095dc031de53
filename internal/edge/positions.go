package edge

import (
	"errors"
	"io/fs"
	"path/filepath"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
)

// positionStoreInterval is the number of batches of one epoch after which the edge stores a shard's position again.
const positionStoreInterval = 10

// positionFile keeps the shards' positions across a restart, so that the edge still fences their earlier epochs, and
// still shows a leader that its log was rolled back. No batch waits for a write.
type positionFile struct {
	stored *message.StoredPositions
	write  *durable.Task
}

func buildPositionPath(env role.Environment) string {
	return filepath.Join(env.DataDirectory, datadir.PositionsFile)
}

func loadPositionFile(env role.Environment) positionFile {
	stored := &message.StoredPositions{}
	if err := durable.ReadMessage(env.FileSystem, buildPositionPath(env), stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		env.Logger.Warn("stored positions are unreadable", "error", err)
	}
	return positionFile{stored: stored}
}

// getStoredPosition ignores a file from another steer bootstrap, whose epochs are unrelated.
func (l *leaseTable) getStoredPosition(shard topology.ShardID) *message.ShardPosition {
	if stored := l.positions.stored; stored.HistoryId == l.historyID && int(shard) < len(stored.Positions) {
		return stored.Positions[shard]
	}
	return &message.ShardPosition{Shard: uint32(shard)}
}

// getPosition returns the newest position that the edge has applied. Its epoch is 0 if there is none.
func (l *leaseTable) getPosition(shard topology.ShardID) *message.ShardPosition {
	if batch := l.batches[shard]; batch != nil {
		return batch.Position
	}
	return l.getStoredPosition(shard)
}

// storePositions starts a write if the file lags the applied batches.
func (l *leaseTable) storePositions() {
	isLagging := false
	for shard, batch := range l.batches {
		if batch != nil {
			stored := l.getStoredPosition(topology.ShardID(shard))
			isLagging = isLagging || batch.Position.Epoch > stored.Epoch || batch.Position.BatchNumber >= stored.BatchNumber+positionStoreInterval
		}
	}
	if !isLagging || !l.positions.write.IsDone() {
		return
	}
	content := &message.StoredPositions{HistoryId: l.historyID}
	for shard := range l.batches {
		content.Positions = append(content.Positions, l.getPosition(topology.ShardID(shard)))
	}
	env := l.env
	l.positions = positionFile{content, env.RunInBackground.Start(func() error {
		err := durable.WriteMessage(env.FileSystem, buildPositionPath(env), content)
		if err != nil {
			env.Logger.Warn("positions not stored", "error", err)
		}
		return err
	})}
}
