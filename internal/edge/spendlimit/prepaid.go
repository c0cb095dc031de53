package spendlimit

import (
	"errors"
	"io/fs"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
)

// prepaidStore keeps the ledger's prepaid allowance on disk for the edge's next process. A process erases it before it
// admits a session on it, because players that do not report leave no other trace of that use.
type prepaidStore struct {
	env role.Environment
	// found is the allowance that the disk had at the start. It is empty if there was none.
	found *message.PrepaidAllowance
	// written is the content of the last write, and previousRate the highest rate that the disk has unless that succeeds.
	written      *message.PrepaidAllowance
	previousRate int64
	write        *durable.Task
	// usedVersion is the version of found once this process has begun to use it, or 0.
	usedVersion int64
}

// prepaidPeer names the prepaid allowance that a peer's process uses.
type prepaidPeer struct {
	edge    topology.NodeID
	version int64
}

func openPrepaidStore(env role.Environment) prepaidStore {
	found := &message.PrepaidAllowance{}
	if err := durable.ReadMessage(env.FileSystem, filepath.Join(env.DataDirectory, datadir.PrepaidFile), found); err != nil {
		found.Reset()
		if !errors.Is(err, fs.ErrNotExist) {
			env.Logger.Warn("prepaid allowance not read", "error", err)
		}
	}
	return prepaidStore{env: env, found: found, written: found}
}

func (s *prepaidStore) isWritten() bool { return s.write.IsDone() && s.write.Wait() == nil }

// getStoredRate returns AllowanceRequest.StoredPrepaidRate.
func (s *prepaidStore) getStoredRate() int64 {
	if s.isWritten() {
		return s.written.Rate
	}
	return max(s.written.Rate, s.previousRate)
}

// store starts to write allowance, unless the disk has it or is busy. nil, or the one that this process has used, erases the file.
func (s *prepaidStore) store(allowance *message.PrepaidAllowance) {
	if allowance.GetVersion() <= s.usedVersion {
		allowance = &message.PrepaidAllowance{}
	}
	if !s.write.IsDone() || s.isWritten() && proto.Equal(allowance, s.written) {
		return
	}
	s.previousRate = s.getStoredRate()
	s.written = allowance
	env := s.env
	s.write = env.RunInBackground.Start(func() error {
		err := durable.WriteMessage(env.FileSystem, filepath.Join(env.DataDirectory, datadir.PrepaidFile), allowance)
		if err != nil {
			env.Logger.Error("prepaid allowance not stored", "error", err)
		}
		return err
	})
}

// ClaimPrepaid starts to erase the stored prepaid allowance. It returns true once the process may admit sessions on it.
func (l *SpendLimiter) ClaimPrepaid() (isClaimed bool) {
	s := &l.prepaid
	if !l.IsPrepaid() || s.found.Rate == 0 {
		return false
	}
	if s.usedVersion == 0 {
		s.usedVersion = s.found.Version
		s.store(nil)
	}
	return s.isWritten()
}

// DiscardPrepaid follows the news that another process has claimed the prepaid allowance of claimedVersion. A stored one that
// is no newer then counts as not found.
func (l *SpendLimiter) DiscardPrepaid(claimedVersion int64) {
	if s := &l.prepaid; s.found.Version != 0 && s.found.Version <= claimedVersion {
		s.found = &message.PrepaidAllowance{}
	}
}

// GetUsedPrepaidVersion returns EdgeHealth.UsedPrepaidVersion.
func (l *SpendLimiter) GetUsedPrepaidVersion() int64 { return l.prepaid.usedVersion }

// RecordPeerHealth notes whether the peer edge admits sessions on a prepaid allowance. Their adoption then releases their
// floors from that.
func (l *SpendLimiter) RecordPeerHealth(edge topology.NodeID, health *message.EdgeHealth) {
	if health.GetUsedPrepaidVersion() != 0 {
		l.prepaidPeers[player.ClockID(health.Clock)] = prepaidPeer{edge, health.UsedPrepaidVersion}
	}
}
