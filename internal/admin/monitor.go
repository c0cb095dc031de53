package admin

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/runtime/host"
	"kiwara.example/steer/internal/storage/vfs"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/admin/timeline"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

// syncInterval is the time between two exchanges of history. A crash of all ledgers loses that much, and the unfinished frame.
const syncInterval = 5 * time.Second

// view is the newest result of the monitor.
type view struct {
	cluster  *status.Cluster
	timeline []status.Sample
}

// startMonitoring keeps a ledger's view and history current until ctx is done.
func (s *server) startMonitoring(ctx context.Context) {
	store := newHistoryStore(vfs.Default, s.host.DataDirectory)
	if err := store.load(clock.FromTime(time.Now()), &s.history); err != nil {
		s.host.Logger.Error("history files not loaded; the other ledgers' copies replace them", "error", err)
	}
	s.openMinutes(ctx)
	s.updateView()
	s.startCopyingRecords(ctx)
	go s.syncMinutes(ctx)
	go host.RunPeriodically(ctx, nodestatus.Interval.Duration(), s.updateView)
	fetchedUntil := map[topology.NodeID]clock.Millis{}
	go host.RunPeriodically(ctx, syncInterval, func() {
		s.fetchHistories(ctx, fetchedUntil)
		if err := store.save(&s.history); err != nil {
			s.host.Logger.Error("history not saved", "error", err)
		}
	})
}

func (s *server) updateView() {
	var snapshot *status.Snapshot
	s.host.Do(func(_ clock.Millis, n *node.Node) { snapshot = n.GetStatusSnapshot() })
	current := s.history.observe(snapshot)
	s.view.Store(current)
	for _, minute := range s.recorder.Record(snapshot) {
		minute.Summary.LateViewerCount = current.cluster.CountLateViewers()
		select {
		case s.finishedMinutes <- minute:
		default:
			s.host.Logger.Error("minute not saved, because the disk is too slow; another ledger's copy replaces it", "start_ms", minute.Summary.StartMs)
		}
	}
}

// listPeerLedgers returns the other ledgers that are not silent.
func (s *server) listPeerLedgers() []endpoint {
	t := s.host.GetSettings().Topology
	var ids []topology.NodeID
	for _, node := range s.view.Load().cluster.Nodes {
		id := topology.NodeID(node.Name)
		if node.Role == config.RoleLedger && !node.IsSilent && node.Name != s.host.Self.Name && t.FindNode(id) != nil {
			ids = append(ids, id)
		}
	}
	return s.listEndpoints(t, ids...)
}

// fetchHistories merges what each reachable ledger has recorded since its time in fetchedUntil, and advances that time.
func (s *server) fetchHistories(ctx context.Context, fetchedUntil map[topology.NodeID]clock.Millis) {
	now := clock.FromTime(s.view.Load().cluster.Time)
	for _, peer := range s.listPeerLedgers() {
		id := topology.NodeID(peer.node.Name)
		if err := s.fetchHistory(ctx, now, peer, fetchedUntil[id]); err != nil {
			s.host.Logger.Warn("history not fetched", "peer", id, "error", err)
			continue
		}
		// The peer's newest frame is unfinished, and its clock may be behind.
		fetchedUntil[id] = now - 2*timeline.Interval
	}
}

func (s *server) fetchHistory(ctx context.Context, now clock.Millis, peer endpoint, from clock.Millis) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var reply NodeHistory
	if err := peer.call(ctx, http.MethodGet, fmt.Sprintf("%s?after_ms=%d", pathNodeHistory, from), nil, &reply); err != nil {
		return err
	}
	part := &message.StatusHistory{}
	if err := proto.Unmarshal(reply.History, part); err != nil {
		return err
	}
	return s.history.merge(now, part)
}

// NodeHistory is what one ledger has recorded.
type NodeHistory struct {
	History []byte `json:"history" doc:"A StatusHistory message of proto/history.proto."`
}

func (s *server) getNodeHistory(_ context.Context, query *timelineQuery) (NodeHistory, error) {
	part, err := s.history.export(clock.Millis(query.AfterMs))
	return NodeHistory{message.Encode(part)}, err
}
