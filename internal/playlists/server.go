package playlists

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	// PathPrefix is followed by POP/GROUP/PATH, where PATH starts at the media root.
	PathPrefix = "/v1/playlists/"
	// Pattern is the route of Server.ServePlaylist.
	Pattern = "GET " + PathPrefix + "{pop}/{group}/{path...}"
	// RetryStatus is the standby's answer while it reads a playlist for the first time, or is overloaded. A CDN passes it to the player,
	// which asks again, because any other error would lead to the packager's playlist.
	RetryStatus = http.StatusInsufficientStorage
	// problemMemory is the time for which DescribeProblem repeats a failure.
	problemMemory = 30 * time.Second
	// startDuration is the time for which a server serves playlists, and lacks no sizes, before it counts as started.
	startDuration = 30 * time.Second
)

// The response with a shared playlist has SourceHeader, with one of these values.
const (
	SourceHeader  = "Steer-Playlist-Source"
	SourceEdge    = "edge"
	SourceStandby = "standby"
)

// Server is safe for concurrent use.
type Server struct {
	getTopology     func() *topology.Topology
	requestSchedule func(group.ID, topology.PopID) group.Schedule
	source          string
	packager        packager
	capacity        capacity
	listings        cache[string, lockedListing]
	// variantReads is keyed by a stream's manifest, and is true while scheduleVariantReads has work for that.
	variantReads cache[string, atomic.Bool]
	// usedStreams is keyed by the lowest playlist of each HLS stream that has been requested. A standby adds those of its edges.
	usedStreams cache[string, struct{}]
	// skipsVariantReads is for tests whose replies depend on when the packager was read.
	skipsVariantReads bool

	mutex     sync.Mutex
	problem   string
	problemAt time.Time
	// servingSince is the time of the first playlist after the last 503 for missing sizes, or zero.
	servingSince time.Time
}

// NewServer returns a server whose playlists follow the results of requestSchedule.
func NewServer(getTopology func() *topology.Topology, requestSchedule func(group.ID, topology.PopID) group.Schedule) *Server {
	s := &Server{getTopology: getTopology, requestSchedule: requestSchedule, source: SourceEdge}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	// Otherwise most requests for a DVR window's sizes would need a handshake.
	transport.MaxIdleConnsPerHost = 2 * maxSizeRequestCount
	s.packager.client = http.Client{Transport: transport, Timeout: readTimeout}
	s.packager.oldSizes.maxWorkerCount, s.packager.oldSizes.workerInterval = maxSizeRequestCount, oldSizeWorkerInterval
	s.capacity.slots = newSlots()
	return s
}

// ServePlaylist answers a request that matches Pattern, for a PoP in scope.
func (s *Server) ServePlaylist(writer http.ResponseWriter, request *http.Request, scope pki.Scope) {
	r := rendering{Server: s, topology: s.getTopology(), startedAt: time.Now(), playlistKey: playlistKey{path: "/" + request.PathValue("path")}}
	var err error
	if r.pop, err = scope.FindPop(r.topology, request.PathValue("pop")); err != nil {
		http.Error(writer, err.Error(), http.StatusForbidden)
		return
	}
	if r.group, err = group.Parse(r.topology, request.PathValue("group")); err != nil {
		http.Error(writer, err.Error(), http.StatusNotFound)
		return
	}
	if !r.topology.Pops[r.pop].HasSharedPlaylists || !slices.Contains(r.topology.Regions[r.topology.Shards[r.group.Shard].Region].Pops, r.pop) {
		http.Error(writer, "the group's region has no shared playlists on this PoP", http.StatusNotFound)
		return
	}
	if r.schedule = s.requestSchedule(r.group, r.pop); r.schedule.CompleteUntil == 0 {
		// A layer-4 balancer would otherwise keep the CDN at this edge.
		writer.Header().Set("Connection", "close")
		http.Error(writer, "this edge lacks the group's decisions; try another", http.StatusServiceUnavailable)
		return
	}
	body, err := r.renderPlaylist()
	if body.buffer != nil {
		defer buffers.Put(body.buffer)
	}
	if err == nil {
		err = s.capacity.reserveBytes(body.countBytes())
	}
	if err != nil {
		s.refuseRequest(writer, err)
		return
	}
	defer s.capacity.releaseBytes(body.countBytes())
	s.recordReply()
	header := writer.Header()
	header.Set(SourceHeader, s.source)
	header.Set("Content-Type", body.contentType)
	header.Set("Content-Length", strconv.Itoa(body.countBytes()))
	// nginx collapses the requests for an expired entry only if it may serve that entry stale. It also counts whole seconds, so
	// max-age=1 lasts up to 2 s. An absolute expiry avoids that, and must be on the cache's own clock.
	header.Set("Cache-Control", "max-age=1, stale-while-revalidate=2")
	secondsText, _, _ := strings.Cut(request.URL.Query().Get("cache_time"), ".")
	if seconds, err := strconv.ParseUint(secondsText, 10, 63); err == nil {
		header.Set("X-Accel-Expires", fmt.Sprint("@", seconds))
	}
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(sendTimeout))
	for _, part := range body.parts {
		_, _ = writer.Write(part)
	}
}

func (s *Server) refuseRequest(writer http.ResponseWriter, err error) {
	if errors.Is(err, errOverloaded) {
		s.capacity.refusalCount.Add(1)
	}
	if !errors.Is(err, errNotInStreamMap) && !errors.Is(err, errNeedsNoCeiling) {
		s.recordProblem("serves no shared playlist, so the CDN takes it from its next origin: " + err.Error())
	}
	// After a 502 or a 503, nginx asks another edge, and stops asking this one for any playlist.
	status := http.StatusInternalServerError
	networkErr, isNetworkErr := errors.AsType[*net.OpError](err)
	switch {
	case isNetworkErr && networkErr.Op == "dial":
		status = http.StatusBadGateway
	case (errors.Is(err, errReading) || errors.Is(err, errOverloaded)) && s.source == SourceStandby:
		status = RetryStatus
	case errors.Is(err, errReadingSizes) && s.recordMissingSizes():
		status = http.StatusServiceUnavailable
	case errors.Is(err, errNotShared):
		status = http.StatusNotFound
	}
	http.Error(writer, err.Error(), status)
}

func (s *Server) recordReply() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.servingSince.IsZero() {
		s.servingSince = time.Now()
	}
}

// recordMissingSizes reports whether the server is starting, so that another edge is likely to have the sizes. Otherwise they are those of a
// variant that was unused, which all edges lack, and a CDN must not stop asking them.
func (s *Server) recordMissingSizes() (isStarting bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isStarting = s.servingSince.IsZero() || time.Since(s.servingSince) < startDuration; isStarting {
		s.servingSince = time.Time{}
	}
	return isStarting
}

// CountOverloadRefusals returns the number of requests that were refused for want of processors or memory.
func (s *Server) CountOverloadRefusals() uint64 { return s.capacity.refusalCount.Load() }

// reportExcess follows a playlist that is served although it may exceed its ceiling.
func (s *Server) reportExcess(cause string) {
	s.recordProblem("serves a shared playlist that does not follow its ceiling: " + cause)
}

func (s *Server) recordProblem(problem string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.problem, s.problemAt = problem, time.Now()
}

// DescribeProblem returns why a recent request got no playlist under its ceiling although the decisions were known, or "".
func (s *Server) DescribeProblem() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.problemAt) > problemMemory {
		return ""
	}
	return s.problem
}
