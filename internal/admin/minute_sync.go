package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kiwara.example/steer/internal/admin/minutes"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/host"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/vfs"
)

const (
	// Each of these lists a ledger's minutes, and has each minute below it. They differ only in their credentials.
	pathMinutes      = "/v1/minutes"
	pathNodeMinutes  = "/v1/node/minutes"
	pathMinuteSuffix = "/file"
	// minuteSyncInterval is the time between two comparisons of a ledger's minutes with its peers'.
	minuteSyncInterval = 30 * time.Second
	// minuteQueueLength is the number of finished minutes that can wait for a slow disk.
	minuteQueueLength = 4
)

// openMinutes keeps the minutes that are sent to s.finishedMinutes until ctx is done.
func (s *server) openMinutes(ctx context.Context) {
	var err error
	if s.minutes, err = minutes.OpenStore(vfs.Default, filepath.Join(s.host.DataDirectory, datadir.MinuteDirectory)); err != nil {
		s.host.Logger.Error("minute files not loaded; the other ledgers' copies replace them", "error", err)
	}
	s.finishedMinutes = make(chan minutes.Minute, minuteQueueLength)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case minute := <-s.finishedMinutes:
				s.storeMinute(minute)
			}
		}
	}()
}

func (s *server) storeMinute(minute minutes.Minute) {
	now := clock.FromTime(s.view.Load().cluster.Time)
	if err := errors.Join(s.minutes.Write(minute), s.minutes.Prune(now, s.host.GetSettings().Topology.Windows)); err != nil {
		s.host.Logger.Error("minute not saved", "error", err)
	}
}

// syncMinutes checks the stored minutes and copies the missing ones, until ctx is done.
func (s *server) syncMinutes(ctx context.Context) {
	host.RunPeriodically(ctx, minuteSyncInterval, func() {
		if err := s.minutes.CheckNextFiles(); err != nil {
			s.host.Logger.Error("damaged minute files; the other ledgers' copies replace them", "error", err)
		}
		if peers := s.listPeerLedgers(); len(peers) > 0 && !s.isCopyingRecords.Load() {
			if err := s.copyMinutes(ctx, peers); err != nil {
				s.host.Logger.Warn("minutes not fetched", "error", err)
			}
		}
	})
}

// copyMinutes copies the minutes of which one of peers has a better record, newest first. It fails if none of them answers.
func (s *server) copyMinutes(ctx context.Context, peers []endpoint) error {
	catalog, err := fetchMinuteCatalog(ctx, peers, pathNodeMinutes)
	if err != nil {
		return err
	}
	for _, summary := range slices.Backward(catalog.summaries) {
		if !s.minutes.Needs(summary) {
			continue
		}
		minute, err := catalog.fetchMinute(ctx, summary)
		if err != nil {
			return err
		}
		s.storeMinute(minute)
	}
	return nil
}

// MinuteIndex lists the minutes that one ledger has recorded.
type MinuteIndex struct {
	Index []byte `json:"index" doc:"A MinuteIndex message of proto/experience.proto."`
}

func (s *server) getMinutes(context.Context, *struct{}) (MinuteIndex, error) {
	return MinuteIndex{message.Encode(&message.MinuteIndex{Minutes: s.minutes.ListSummaries()})}, nil
}

// MinuteFile is one ledger's record of one minute.
type MinuteFile struct {
	File []byte `json:"file" doc:"The content of the minute's file. steer export converts it."`
}

type minuteQuery struct {
	StartMs int64 `query:"start_ms" doc:"The Unix time of the minute's start."`
}

func (s *server) getMinute(_ context.Context, query *minuteQuery) (MinuteFile, error) {
	data, err := s.minutes.Read(clock.Millis(query.StartMs))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return MinuteFile{}, huma.Error404NotFound(fmt.Sprintf("no minute with start_ms %d is on record", query.StartMs))
	case err != nil:
		return MinuteFile{}, huma.Error500InternalServerError(err.Error())
	}
	return MinuteFile{data}, nil
}
