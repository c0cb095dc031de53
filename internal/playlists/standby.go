package playlists

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

const (
	// DecisionsPath is where an edge gives the standby the group decisions after the sequences in the parameter "after", and its
	// deployment unless the parameter "settings" is absent or has the digest of its settings.
	DecisionsPath = "/v1/group-decisions"
	// pollInterval is the time by which the standby may list a segment later than an edge.
	pollInterval    = 200 * time.Millisecond
	pollTimeout     = 5 * time.Second
	storeInterval   = time.Second
	warningInterval = 30 * time.Second
)

// NewDecisionsHandler returns an edge's handler of DecisionsPath. listUpdates takes a sequence for each shard, or fewer.
func (s *Server) NewDecisionsHandler(getSettings func() *settings.Settings, listUpdates func(known []uint64) []*message.GroupUpdate) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var known []uint64
		for _, field := range strings.FieldsFunc(request.URL.Query().Get("after"), func(character rune) bool { return character == ',' }) {
			sequence, err := strconv.ParseUint(field, 10, 64)
			if err != nil {
				http.Error(writer, fmt.Sprintf("after has %.40q, expected sequences that are separated by commas", field), http.StatusBadRequest)
				return
			}
			known = append(known, sequence)
		}
		reply, current := &message.GroupUpdates{Updates: listUpdates(known), UsedPlaylists: s.ListUsedStreams()}, getSettings()
		if digest := request.URL.Query().Get("settings"); digest != "" && digest != fmt.Sprint(current.GetDigest()) {
			reply.DeploymentYaml, reply.SettingsDigest = current.GetMessage().GetDeploymentYaml(), current.GetDigest()
		}
		writer.Header().Set("Content-Type", "application/x-protobuf")
		_, _ = writer.Write(message.Encode(reply))
	}
}

// Standby is a CDN's second origin. It copies the edges' decisions and deployment, so it lists the same URLs, and holds the last ceilings for as
// long as no edge answers. It is no node, and needs none to start.
type Standby struct {
	topology  atomic.Pointer[topology.Topology]
	statePath string
	logger    *slog.Logger
	server    *Server
	// refusalCount belongs to checkRefusals.
	refusalCount uint64

	mutex sync.Mutex
	// logs is indexed by ShardID.
	logs      []group.Log
	isChanged bool
	// deploymentYAML and settingsDigest are those of topology, unless that is from the file.
	deploymentYAML []byte
	settingsDigest uint64
}

// NewStandby returns a standby with the content of the file at statePath, if that exists. t applies until an edge has sent a deployment.
func NewStandby(t *topology.Topology, statePath string, logger *slog.Logger) *Standby {
	s := &Standby{statePath: statePath, logger: logger, logs: make([]group.Log, len(t.Shards))}
	s.topology.Store(t)
	s.server = NewServer(s.topology.Load, s.getSchedule)
	s.server.source = SourceStandby
	stored := &message.GroupUpdates{}
	if err := durable.ReadMessage(vfs.Default, statePath, stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("the stored decisions are unreadable, so all groups get the lowest rung until an edge answers", "error", err)
	}
	if err := s.applyDeployment(stored); err != nil {
		logger.Warn("the stored deployment is invalid, so the deployment file applies until an edge answers", "error", err)
	}
	s.applyUpdates(stored)
	return s
}

// BuildHandler returns the routes of the standby. They need no token, like the packager's playlists.
func (s *Standby) BuildHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc(Pattern, func(writer http.ResponseWriter, request *http.Request) {
		s.server.ServePlaylist(writer, request, pki.Scope{})
	})
	return mux
}

// getSchedule gives the lowest rung to a shard of which no edge has told.
func (s *Standby) getSchedule(id group.ID, pop topology.PopID) group.Schedule {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	schedule := s.logs[id.Shard].GetSchedule(clock.FromTime(time.Now()), pop)
	if schedule.CompleteUntil == 0 {
		schedule.History, schedule.CompleteUntil = group.History{{CeilingsKbps: make([]uint32, config.MaxDeviceClassCount)}}, 1
	}
	return schedule
}

// Run follows the edges at edgeURLs through client, and stores their decisions, until ctx ends.
func (s *Standby) Run(ctx context.Context, client *http.Client, edgeURLs []string) {
	var tasks sync.WaitGroup
	for _, edgeURL := range edgeURLs {
		tasks.Go(func() {
			s.repeatTask(ctx, pollInterval, "read the decisions of "+edgeURL, func() error { return s.pollEdge(ctx, client, edgeURL) })
		})
	}
	tasks.Go(func() { s.repeatTask(ctx, storeInterval, "serve every request", s.checkRefusals) })
	tasks.Go(func() {
		s.repeatTask(ctx, refreshInterval, "read the streams in use", func() error { s.server.scheduleUsedStreamReads(); return nil })
	})
	s.repeatTask(ctx, storeInterval, "store the decisions", s.storeDecisions)
	tasks.Wait()
}

// repeatTask also runs task once when ctx ends. It logs a failure once in each warningInterval, since its cause can change.
func (s *Standby) repeatTask(ctx context.Context, interval time.Duration, name string, task func() error) {
	for warnedAt := (time.Time{}); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-time.After(interval):
		}
		err := task()
		if err != nil && time.Since(warnedAt) >= warningInterval && ctx.Err() == nil {
			warnedAt = time.Now()
			s.logger.Warn("task failed", "task", name, "error", err)
		} else if err == nil && !warnedAt.IsZero() {
			warnedAt = time.Time{}
			s.logger.Info("task works again", "task", name)
		}
	}
}

// checkRefusals returns an error if the server has been overloaded since the previous call.
func (s *Standby) checkRefusals() error {
	previous := s.refusalCount
	if s.refusalCount = s.server.CountOverloadRefusals(); s.refusalCount > previous {
		return fmt.Errorf("%w, and has refused %d requests since its start", errOverloaded, s.refusalCount)
	}
	return nil
}

// RequestDecisions calls DecisionsPath. known has a sequence for each shard, and settingsDigest may be "".
func RequestDecisions(ctx context.Context, client *http.Client, edgeURL string, known []uint64, settingsDigest string) (*message.GroupUpdates, error) {
	var fields []string
	for _, sequence := range known {
		fields = append(fields, strconv.FormatUint(sequence, 10))
	}
	query := fmt.Sprintf("?after=%s&settings=%s", strings.Join(fields, ","), settingsDigest)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, edgeURL+DecisionsPath+query, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil, errors.Join(err, fmt.Errorf("%s: %.200q", response.Status, body))
	}
	updates := &message.GroupUpdates{}
	if err := proto.Unmarshal(body, updates); err != nil {
		return nil, err
	}
	return updates, nil
}

func (s *Standby) pollEdge(ctx context.Context, client *http.Client, edgeURL string) error {
	var known []uint64
	s.mutex.Lock()
	for index := range s.logs {
		known = append(known, s.logs[index].GetSequence())
	}
	digest := fmt.Sprint(s.settingsDigest)
	s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	updates, err := RequestDecisions(ctx, client, edgeURL, known, digest)
	if err != nil {
		return err
	}
	for _, path := range updates.UsedPlaylists {
		s.server.usedStreams.open(path)
	}
	// An edge that is cut off has no newer decisions, and may have outdated settings.
	if isNewest := s.applyUpdates(updates); !isNewest {
		return nil
	}
	return s.applyDeployment(updates)
}

func (s *Standby) applyDeployment(updates *message.GroupUpdates) error {
	if len(updates.DeploymentYaml) == 0 {
		return nil
	}
	deployment, err := config.Parse("the edges' deployment", updates.DeploymentYaml)
	if err != nil {
		return err
	}
	t := topology.New(deployment)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.logs = sliceutil.Extend(s.logs, max(len(s.logs), len(t.Shards)))
	s.deploymentYAML, s.settingsDigest, s.isChanged = updates.DeploymentYaml, updates.SettingsDigest, true
	s.topology.Store(t)
	return nil
}

// applyUpdates ignores an edge that is behind another. isNewest means that it was ahead in some shard.
func (s *Standby) applyUpdates(updates *message.GroupUpdates) (isNewest bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, update := range updates.Updates {
		if int(update.Shard) >= len(s.logs) {
			continue
		}
		log := &s.logs[update.Shard]
		sequence, completeUntil := log.GetSequence(), log.GetCompleteUntil()
		isNewer := clock.Millis(update.CompleteUntilMs) > completeUntil
		isNewest = isNewest || isNewer
		if isNewer && update.AfterSequence == 0 {
			// Its sequences are lower if the deployment has been bootstrapped again.
			*log = group.Log{}
		}
		if isNewer || len(update.Decisions) > 0 {
			log.Apply(update)
			s.isChanged = s.isChanged || log.GetSequence() != sequence || completeUntil == 0
		}
	}
	return isNewest
}

func (s *Standby) storeDecisions() error {
	s.mutex.Lock()
	stored := &message.GroupUpdates{DeploymentYaml: s.deploymentYAML, SettingsDigest: s.settingsDigest}
	for shard := range topology.ShardID(len(s.logs)) {
		if s.isChanged && s.logs[shard].GetCompleteUntil() != 0 {
			stored.Updates = append(stored.Updates, s.logs[shard].BuildUpdate(shard, 0))
		}
	}
	s.isChanged = false
	s.mutex.Unlock()
	if len(stored.Updates) == 0 {
		return nil
	}
	err := durable.WriteMessage(vfs.Default, s.statePath, stored)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isChanged = s.isChanged || err != nil
	return err
}
