package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/host"
	"kiwara.example/steer/internal/runtime/node"
)

// recordCopyInterval is the time between two attempts to copy the records for a pending removal.
const recordCopyInterval = time.Second

// startCopyingRecords copies the minutes and the history of the other ledgers at once, and again for each settings version in
// which one departs. They are in no Raft log or backup, so ledgers that are replaced one at a time must pass them on.
func (s *server) startCopyingRecords(ctx context.Context) {
	var copiedVersion uint64
	reportVersion := func() { s.host.Do(func(_ clock.Millis, n *node.Node) { n.SetCopiedRecordsVersion(copiedVersion) }) }
	reportVersion()
	s.isCopyingRecords.Store(true)
	copyIfDue := func() {
		current := s.host.GetSettings()
		hasDepartingLedger := slices.ContainsFunc(current.ListDepartingNodes(), func(n config.Node) bool { return n.Role == config.RoleLedger })
		if !s.isCopyingRecords.Load() && (!hasDepartingLedger || copiedVersion >= current.Version) {
			return
		}
		if err := s.copyRecords(ctx, current); err == nil {
			copiedVersion = current.Version
			reportVersion()
		} else if hasDepartingLedger {
			s.host.Logger.Warn("minutes not fetched; a ledger's removal waits for them", "error", err)
		}
	}
	go func() {
		copyIfDue()
		s.isCopyingRecords.Store(false)
		host.RunPeriodically(ctx, recordCopyInterval, copyIfDue)
	}()
}

// copyRecords asks every other ledger of current, including the departing ones.
func (s *server) copyRecords(ctx context.Context, current *settings.Settings) error {
	departing := current.ListDepartingNodes()
	var peers []endpoint
	for _, configured := range slices.Concat(current.Topology.Deployment.Nodes, departing) {
		if configured.Role == config.RoleLedger && configured.Name != s.host.Self.Name {
			peers = append(peers, s.newEndpoint(configured))
		}
	}
	if len(peers) == 0 {
		return nil
	}
	historyContext, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var fetches sync.WaitGroup
	defer fetches.Wait()
	for _, peer := range peers {
		// fetchHistories repeats a failed fetch from a ledger that stays.
		fetches.Go(func() { _ = s.fetchHistory(historyContext, clock.FromTime(s.view.Load().cluster.Time), peer, 0) })
	}
	return s.copyMinutes(ctx, peers)
}
