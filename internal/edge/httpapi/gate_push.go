package httpapi

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	gateHeartbeatInterval = time.Second
	gateWriteTimeout      = 2 * time.Second
	// maxQueuedGateBatches bounds the backlog of one stream. A gate that misses a grant has the next before its ceiling ends.
	maxQueuedGateBatches = 64
	maxStreamsPerPop     = 256
)

// gateBatch is the grants that one tick of the core queued for one PoP.
type gateBatch struct {
	takenAt clock.Millis
	pushes  []edge.GatePush
}

// gateStream receives the grants of the sessions that match its prefix.
type gateStream struct {
	batches chan gateBatch
	prefix  sessionPrefix
}

// sessionPrefix is the leading bits of a session's identifier. The zero value matches every session.
type sessionPrefix struct {
	value    uint64
	bitCount int
}

func parseSessionPrefix(digits string) (sessionPrefix, error) {
	value, err := strconv.ParseUint("0"+digits, 16, 64)
	if err != nil || len(digits) > 16 {
		return sessionPrefix{}, fmt.Errorf("session_prefix %.32q is not at most 16 hexadecimal digits", digits)
	}
	return sessionPrefix{value: value, bitCount: 4 * len(digits)}, nil
}

func (p sessionPrefix) selectPushes(pushes []edge.GatePush) (selected []edge.GatePush) {
	if p.bitCount == 0 {
		return pushes
	}
	for index := range pushes {
		if pushes[index].Session>>(64-p.bitCount) == p.value {
			selected = append(selected, pushes[index])
		}
	}
	return selected
}

// gateHub is the server's state for gates.
type gateHub struct {
	states                  *playback.Signer
	requestCount, pushCount prometheus.Counter

	mutex   sync.Mutex
	streams map[topology.PopID][]gateStream
}

func newGateHub(options Options) *gateHub {
	factory := promauto.With(options.Registerer)
	return &gateHub{
		states:       playback.NewSigner(playback.GateState, options.Secrets.GetKeys),
		requestCount: factory.NewCounter(prometheus.CounterOpts{Name: "steer_gate_requests_total", Help: "Requests of gates for a session's grant."}),
		pushCount:    factory.NewCounter(prometheus.CounterOpts{Name: "steer_gate_pushes_total", Help: "Grants sent on the push streams of gates."}),
		streams:      map[topology.PopID][]gateStream{},
	}
}

// addStream returns nil if pop has too many streams.
func (h *gateHub) addStream(pop topology.PopID, prefix sessionPrefix) chan gateBatch {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.streams[pop]) >= maxStreamsPerPop {
		return nil
	}
	stream := make(chan gateBatch, maxQueuedGateBatches)
	h.streams[pop] = append(h.streams[pop], gateStream{stream, prefix})
	return stream
}

func (h *gateHub) removeStream(pop topology.PopID, stream chan gateBatch) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.streams[pop] = slices.DeleteFunc(h.streams[pop], func(other gateStream) bool { return other.batches == stream })
}

// PublishGatePushes queues the result of the core's TakeGatePushes on the streams of their PoPs. It never blocks, and
// leaves the signing to the streams' goroutines, so it may be called inside the core.
func (s *Server) PublishGatePushes(now clock.Millis, pushes []edge.GatePush) {
	pushesByPop := map[topology.PopID][]edge.GatePush{}
	for _, push := range pushes {
		pushesByPop[push.Pop] = append(pushesByPop[push.Pop], push)
	}
	s.gates.mutex.Lock()
	defer s.gates.mutex.Unlock()
	for pop, popPushes := range pushesByPop {
		for _, stream := range s.gates.streams[pop] {
			selected := stream.prefix.selectPushes(popPushes)
			if len(selected) == 0 {
				continue
			}
			select {
			case stream.batches <- gateBatch{takenAt: now, pushes: selected}:
			default:
			}
		}
	}
}

// handleGatePushes sends a line with the edge's time, and then a line for each grant. An empty line is a heartbeat.
func (s *Server) handleGatePushes(writer http.ResponseWriter, request *http.Request, scope pki.Scope) {
	pop, found := findGatePop(writer, request, s.getCatalog().topology, scope)
	if !found {
		return
	}
	prefix, err := parseSessionPrefix(request.URL.Query().Get("session_prefix"))
	if err != nil {
		refuse(writer, http.StatusBadRequest, err.Error())
		return
	}
	stream := s.gates.addStream(pop, prefix)
	if stream == nil {
		refuse(writer, http.StatusTooManyRequests, "the PoP already has "+strconv.Itoa(maxStreamsPerPop)+" push streams")
		return
	}
	defer s.gates.removeStream(pop, stream)
	writer.Header().Set("Content-Type", "text/plain")
	writer.Header().Set("X-Accel-Buffering", "no")
	var text []byte
	s.options.Do(func(now clock.Millis, _ Edge) { text = append(strconv.AppendInt(text, int64(now), 10), '\n') })
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Time{})
	heartbeats := time.NewTicker(gateHeartbeatInterval)
	defer heartbeats.Stop()
	for {
		_ = controller.SetWriteDeadline(time.Now().Add(gateWriteTimeout))
		if _, err := writer.Write(text); err != nil || controller.Flush() != nil {
			return
		}
		select {
		case <-request.Context().Done():
			return
		case <-heartbeats.C:
			if !s.isStillAuthorized(request) {
				return
			}
			text = append(text[:0], '\n')
		case batch := <-stream:
			text = s.appendGateBatch(text[:0], pop, batch)
		}
	}
}

// isStillAuthorized reports whether the token of a stream's request has not been retired since.
func (s *Server) isStillAuthorized(request *http.Request) (isAuthorized bool) {
	accept := func(http.ResponseWriter, *http.Request, pki.Scope) { isAuthorized = true }
	s.options.Secrets.RequireProviderToken(accept, pki.Pop).ServeHTTP(discardedResponse{}, request)
	return isAuthorized
}

type discardedResponse struct{}

func (discardedResponse) Header() http.Header { return http.Header{} }

func (discardedResponse) Write(data []byte) (int, error) { return len(data), nil }

func (discardedResponse) WriteHeader(int) {}

func (s *Server) appendGateBatch(text []byte, pop topology.PopID, batch gateBatch) []byte {
	current := s.getCatalog().settings
	keys := s.listGateKeys(current.Topology, pop)
	for _, push := range batch.pushes {
		grant := buildGateGrant(current, batch.takenAt, push)
		text = append(grant.AppendSigned(text, keys), '\n')
	}
	addCount(s.gates.pushCount, len(batch.pushes))
	return text
}
