package ledger

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

const (
	// The file is rewritten once it exceeds twice its rewritten size plus logStoreSlack.
	logStoreSlack = 4 << 20
	// logSourceTimeout is how long a silent source is remembered. It sends everything again if it returns later.
	logSourceTimeout = 10 * clock.Minute
	// logPeerTimeout is the time without a message after which a ledger counts as cut off from another.
	logPeerTimeout = 4 * clock.Second
	// logStoreRetryInterval follows a failed write.
	logStoreRetryInterval = clock.Second
	// maxFramesPerFlush spreads the encoding of a rewrite over many flushes. In one, it would outlast an election timeout.
	maxFramesPerFlush = 8
	// Two checks of the file are logCheckInterval apart, and 1 ms more for each logCheckBytesPerMs of its size.
	logCheckInterval   = 2 * clock.Second
	logCheckBytesPerMs = 10_000
)

// logStore keeps the samples of the CDN logs on this replica's disk. They can have over 100 MB, so they are not in the
// replicated state, whose snapshot is in every audit segment. Samples merge in any order, so they need no consensus: an edge
// confirms a line once a majority has stored it, and the replicas publish what they have to each other.
type logStore struct {
	linesample.Publisher
	// sources is keyed by incarnation.
	sources map[uint64]*logSource
	// completeAt has, for each other ledger, the last time up to which this one has merged all of its changes.
	completeAt map[topology.NodeID]clock.Millis
	// write, unless nil, stores the changes up to writtenVersion and each source's writtenVersion.
	write          *durable.Task
	writtenVersion uint64
	// writtenSize is set by write, and may be read once that is done.
	writtenSize int
	// frames are the part of the next write that has been encoded.
	frames []*message.LogChanges
	// fileSize is 0 if the next write must replace the file.
	fileSize, rewrittenSize int
	isDirty                 bool
	retryAt                 clock.Millis
	// check, unless nil, verifies the file. Its result is void if the file is replaced meanwhile.
	check     *durable.Task
	checkedAt clock.Millis
}

// logSource is how far the store has followed one process of an edge or ledger.
type logSource struct {
	node                                         topology.NodeID
	receivedAt                                   clock.Millis
	mergedVersion, writtenVersion, storedVersion uint64
	// keys are those of its last changes, whose thresholds the next receipt states.
	keys []linesample.Key
}

// openLogStore reads the valid frames of the file. After any damage, the other replicas and the edges send everything again.
func openLogStore(env *role.Environment) (*logStore, error) {
	s := &logStore{sources: map[uint64]*logSource{}, completeAt: map[topology.NodeID]clock.Millis{}}
	content, err := durable.ReadFile(env.FileSystem, buildLogSamplesPath(env))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !durable.IsUnreadable(err) {
		return nil, err
	}
	// The previous process may have ended before its sync.
	s.isDirty = !errors.Is(err, fs.ErrNotExist)
	frames, damageErr := durable.SplitFrames(content)
	for _, frame := range frames {
		var changes message.LogChanges
		_, parseErr := durable.ParseFrame(frame, &changes)
		damageErr = cmp.Or(damageErr, parseErr)
		s.MergeChanges(&changes)
		if changes.Incarnation != 0 {
			s.sources[changes.Incarnation] = &logSource{receivedAt: env.StartedAt, mergedVersion: changes.Version}
		}
	}
	if err = cmp.Or(err, damageErr); err != nil && s.isDirty {
		env.Logger.Error("fetching damaged log samples from the other ledgers", "error", err)
		clear(s.sources)
	}
	return s, nil
}

// receiveChanges always takes a ledger's changes, which are what lets a leader empty a full store.
func (s *logStore) receiveChanges(now clock.Millis, env *role.Environment, from topology.NodeID, changes *message.LogChanges) {
	source := s.sources[changes.Incarnation]
	if source == nil {
		source = &logSource{}
		s.sources[changes.Incarnation] = source
	}
	source.node, source.receivedAt = from, now
	if len(changes.Samples) > 0 {
		source.keys = source.keys[:0]
		for _, sample := range changes.Samples {
			source.keys = append(source.keys, linesample.DecodeKey(sample))
		}
	}
	t := env.Settings.Topology
	isFromLedger := slices.Contains(t.ListNodes(config.RoleLedger), from)
	isNext := changes.AfterVersion <= source.mergedVersion && changes.Version > source.mergedVersion
	if isNext && !s.NeedsOmittedEntries(changes) && (isFromLedger || s.admitEdgeChanges(now, env, changes)) {
		s.MergeArrivals(now, t.Windows, changes)
		source.mergedVersion = changes.Version
		s.isDirty = true
	}
	if isFromLedger && changes.Version <= source.mergedVersion {
		s.completeAt[from] = max(s.completeAt[from], min(now, clock.Millis(changes.SentAtMs)))
	}
	if source.storedVersion == source.mergedVersion {
		s.sendReceipt(env, changes.Incarnation, source.storedVersion)
	}
}

// admitEdgeChanges returns false if the store is full. It also does if it would rank lines while it is cut off from a majority.
// The leader may then count them for another PoP first, and never lowers a sum. The edge sends the changes again.
func (s *logStore) admitEdgeChanges(now clock.Millis, env *role.Environment, changes *message.LogChanges) bool {
	if s.IsFull(now, env.Settings.Topology.Windows) {
		return false
	}
	if !linesample.HasUnrankedLines(changes) {
		return true
	}
	s.PollLedgers(now)
	s.completeAt[env.Self] = now
	return now-linesample.FindMajorityValue(env.Settings.Topology, func(ledger topology.NodeID) clock.Millis {
		return max(s.completeAt[ledger], s.GetAnswerTime(ledger))
	}) <= logPeerTimeout
}

// findCompleteTime returns a time before which no line was confirmed that the store lacks. Each is on a majority of the ledgers.
func (s *logStore) findCompleteTime(now clock.Millis, env *role.Environment) clock.Millis {
	s.completeAt[env.Self] = now
	return linesample.FindMajorityValue(env.Settings.Topology, func(ledger topology.NodeID) clock.Millis { return s.completeAt[ledger] })
}

// flush confirms a finished write, and starts the next. A failed write delays only the receipts.
func (s *logStore) flush(now clock.Millis, env *role.Environment) {
	if s.write != nil && s.write.IsDone() {
		if err := s.write.Wait(); err != nil {
			env.Logger.Error("log samples not stored", "error", err)
			s.fileSize, s.isDirty, s.retryAt = 0, true, now+logStoreRetryInterval
		} else {
			if s.fileSize == 0 {
				s.rewrittenSize = s.writtenSize
			}
			s.fileSize += s.writtenSize
			s.sendReceipts(env)
		}
		s.write = nil
	}
	if s.write == nil && s.frames == nil {
		s.checkFile(now, env)
	}
	if s.write == nil && s.isDirty && now >= s.retryAt {
		s.startWrite(now, env)
	}
}

// checkFile finds damage while the samples in memory can replace it. It takes the result of the last check, and starts the next.
func (s *logStore) checkFile(now clock.Millis, env *role.Environment) {
	if !s.check.IsDone() {
		return
	}
	if err := s.check.Wait(); err != nil {
		env.Logger.Error("rewriting damaged log samples", "error", err)
		s.fileSize, s.isDirty = 0, true
	}
	s.check = nil
	if size := s.fileSize; size > 0 && now-s.checkedAt >= logCheckInterval+clock.Millis(size/logCheckBytesPerMs) {
		fileSystem, path := env.FileSystem, buildLogSamplesPath(env)
		s.check, s.checkedAt = env.RunInBackground.Start(func() error { return durable.CheckFrames(fileSystem, path, size) }), now
	}
}

func buildLogSamplesPath(env *role.Environment) string {
	return filepath.Join(env.DataDirectory, datadir.LogSamplesFile)
}

func (s *logStore) sendReceipt(env *role.Environment, incarnation, version uint64) {
	source := s.sources[incarnation]
	env.Send(source.node, s.NewReceipt(incarnation, version, source.keys...))
	source.keys = source.keys[:0]
}

func (s *logStore) sendReceipts(env *role.Environment) {
	for _, incarnation := range slices.Sorted(maps.Keys(s.sources)) {
		source := s.sources[incarnation]
		if source.storedVersion < source.writtenVersion && source.node != "" {
			s.sendReceipt(env, incarnation, source.writtenVersion)
		}
		source.storedVersion = source.writtenVersion
	}
}

// startWrite puts the sources' versions after the samples, so that no valid prefix of the file claims more than it has.
func (s *logStore) startWrite(now clock.Millis, env *role.Environment) {
	maps.DeleteFunc(s.sources, func(_ uint64, source *logSource) bool { return now-source.receivedAt > logSourceTimeout })
	if s.frames == nil && (s.fileSize == 0 || s.fileSize > 2*s.rewrittenSize+logStoreSlack) {
		s.fileSize, s.writtenVersion, s.check = 0, 0, nil
	}
	for frameCount := 0; s.writtenVersion < s.GetVersion(); frameCount++ {
		if frameCount == maxFramesPerFlush {
			return
		}
		s.frames = append(s.frames, s.EncodeChanges(s.writtenVersion))
		s.writtenVersion = s.frames[len(s.frames)-1].Version
	}
	frames := s.frames
	s.frames = nil
	for _, incarnation := range slices.Sorted(maps.Keys(s.sources)) {
		if source := s.sources[incarnation]; source.mergedVersion > source.writtenVersion || s.fileSize == 0 && source.mergedVersion > 0 {
			frames = append(frames, &message.LogChanges{Incarnation: incarnation, Version: source.mergedVersion})
			source.writtenVersion = source.mergedVersion
		}
	}
	offset := s.fileSize
	s.isDirty = false
	fileSystem, path := env.FileSystem, buildLogSamplesPath(env)
	s.write = env.RunInBackground.Start(func() error {
		var content []byte
		for _, frame := range frames {
			content = durable.AppendFrame(content, frame)
		}
		s.writtenSize = len(content)
		return writeFileAt(fileSystem, path, content, offset)
	})
}

// writeFileAt appends content to a file of the size offset, or replaces the file if that is 0.
func writeFileAt(fileSystem vfs.FS, path string, content []byte, offset int) error {
	if offset == 0 {
		return durable.WriteFile(fileSystem, path, content)
	}
	file, err := fileSystem.OpenReadWrite(path)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, int64(offset))
	return errors.Join(err, file.Sync(), file.Close())
}
