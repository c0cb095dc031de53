//go:build extended

package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// world is the state of the players and PoPs. Its mutex guards all fields that change, including those of viewers.
type world struct {
	sync.Mutex
	origin time.Time
	// publicURLs is indexed by the name of a node, or of a PoP with a gate.
	publicURLs map[string]string
	// popEdgeNames are the keys of publicURLs to which the gates and the log shipper connect.
	popEdgeNames []string
	record       record
	viewers      []*viewer
	// meterBits and servedBits are the meters of the packed and of the field workloads, indexed by PoP.
	meterBits, servedBits     []int64
	logLines                  []byte
	isHalfTime, isHeadroomLow bool
	// splitEdge, unless nil, is the edge whose audience routeRequest splits.
	splitEdge *int
	// mediaStallEndMs is the time until which the media root answers no gate.
	mediaStallEndMs atomic.Int64
	lastSession     uint64
	joinedMs        int64
	raisedMs        int64
	hasIncidents    bool
	degradedPops    []bool
	delaysMs        [cohortCount]int64
	audienceCount   int
}

// absentDelayMs in world.delaysMs means that a cohort's reports carry no measurements.
const absentDelayMs = -1

// viewer is a worst-case player: it always downloads at its ceiling, fills its whole buffer at once when it joins,
// and wastes a segment at each move.
type viewer struct {
	session            uint64
	cohort, edge, path int
	ceiling            ceiling
	meteredMs          int64
	// fieldPlayer is nil in a packed workload, and for a joiner.
	fieldPlayer *fieldPlayer
}

func (w *world) getTimeMs() int64 { return time.Since(w.origin).Milliseconds() }

// sleepFor reports whether ctx is still active after durationMs.
func sleepFor(ctx context.Context, durationMs int64) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(time.Duration(durationMs) * time.Millisecond):
		return true
	}
}

func (w *world) update(change func()) {
	w.Lock()
	defer w.Unlock()
	change()
}

func (w *world) readHasIncidents() bool {
	w.Lock()
	defer w.Unlock()
	return w.hasIncidents
}

// startSession makes v a joiner. Low cohort indexes get more viewers.
func (w *world) startSession(v *viewer, random *rand.Rand) {
	w.lastSession++
	cohort := min(random.IntN(cohortCount), random.IntN(cohortCount))
	*v = viewer{session: w.lastSession, cohort: cohort, edge: random.IntN(len(edgeNames)), path: noPop}
}

func (w *world) addViewer(random *rand.Rand) *viewer {
	w.Lock()
	defer w.Unlock()
	v := &viewer{}
	w.startSession(v, random)
	w.viewers = append(w.viewers, v)
	return v
}

func (w *world) advanceMeter(v *viewer, nowMs int64) {
	if v.path != noPop && w.record.Field == nil {
		w.meterBits[v.path] += v.ceiling.integrateBits(v.meteredMs, nowMs)
	}
	v.meteredMs = nowMs
}

// beginExchange describes the next request of v.
func (w *world) beginExchange(v *viewer, nowMs int64) exchange {
	e := exchange{
		Session: v.session, Cohort: v.cohort, Edge: v.edge, Path: v.path, SentMs: nowMs, MeasuredMs: noTime, TakenMs: noTime,
		MoveTo: noPop, Ceiling: ceiling{Rung: noRung},
	}
	if delayMs := w.delaysMs[v.cohort]; v.path != noPop && delayMs != absentDelayMs {
		e.MeasuredMs = nowMs - delayMs
	}
	return e
}

// endSession records that v stops playing, and replaces it by a joiner.
func (w *world) endSession(v *viewer, nowMs int64, random *rand.Rand) {
	e := w.beginExchange(v, nowMs)
	e.IsLeaving = true
	e.MeasuredMs = noTime
	w.record.Exchanges = append(w.record.Exchanges, e)
	w.advanceMeter(v, nowMs)
	w.startSession(v, random)
}

// takeReply applies the reply in e to v, and reports false if it is too late.
func (w *world) takeReply(v *viewer, e *exchange) bool {
	nowMs := w.getTimeMs()
	if nowMs-e.SentMs > replyTimeoutMs {
		return false
	}
	e.TakenMs = nowMs
	w.advanceMeter(v, nowMs)
	if e.MoveTo != noPop && v.path != noPop {
		w.meterBits[v.path] += segmentMs * int64(ladderKbps[v.ceiling.findRung(nowMs)])
	}
	if e.Ceiling.Rung != noRung {
		if v.path != noPop && e.Ceiling.Rung > v.ceiling.Rung {
			w.raisedMs = e.SentMs
		}
		v.ceiling = e.Ceiling
	}
	if e.MoveTo != noPop {
		if v.path == noPop {
			w.meterBits[e.MoveTo] += maxBufferMs * int64(ladderKbps[v.ceiling.Rung])
			w.joinedMs = e.SentMs
		}
		v.path = e.MoveTo
	}
	return true
}

// measure returns the values that v reports. A degraded PoP looks slow, which makes premium paths attractive.
func (w *world) measure(v *viewer, nowMs int64) (bitrateKbps, throughputKbps, bufferMs int) {
	bitrateKbps = ladderKbps[v.ceiling.findRung(nowMs)]
	if w.degradedPops[v.path] {
		return bitrateKbps, 250, 500
	}
	return bitrateKbps, 30_000, maxBufferMs
}

// runIncidents degrades standard PoPs at random while w.hasIncidents.
func (w *world) runIncidents(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, 4000+random.Int64N(10_000)) {
		w.update(func() {
			for pop := range pops {
				w.degradedPops[pop] = random.IntN(4) == 0 && !isPremium(pop) && w.hasIncidents
			}
		})
	}
}

// runTelemetryLoss delays and withholds the measurements of cohort. A delay just below the edge's limit of 8 s comes
// before each absence, so that the last usable measurement is as old as it can be.
func (w *world) runTelemetryLoss(ctx context.Context, cohort int, random *rand.Rand) {
	for sleepFor(ctx, random.Int64N(40_000)) {
		staleDelayMs := []int64{absentDelayMs, absentDelayMs, 16_000, 40_000}[random.IntN(4)]
		for _, phase := range []struct{ delayMs, durationMs int64 }{{7000, 8000}, {staleDelayMs, 25_000}, {0, 0}} {
			w.update(func() {
				if w.hasIncidents || phase.delayMs == 0 {
					w.delaysMs[cohort] = phase.delayMs
				}
			})
			sleepFor(ctx, phase.durationMs)
		}
	}
}

func (w *world) endIncidents() {
	w.update(func() {
		w.hasIncidents = false
		w.delaysMs = [cohortCount]int64{}
		clear(w.degradedPops)
	})
}

// deliverPopReports sends the reports in queue to agent in order, and retries each until ctx is done.
func (w *world) deliverPopReports(ctx context.Context, client *http.Client, agent string, queue <-chan map[string]any) {
	for report := range queue {
		body := map[string]any{"reports": []any{report}}
		for sendJSON(ctx, client, http.MethodPost, w.publicURLs[agent]+"/v1/pop-reports", body, &struct{}{}) != nil {
			if !sleepFor(ctx, 100) {
				return
			}
		}
	}
}

// runPop reports once a second to its pop-agent and to the standby.
func (w *world) runPop(ctx context.Context, client *http.Client, pop int, random *rand.Rand) {
	var senders sync.WaitGroup
	defer senders.Wait()
	queues := make([]chan map[string]any, len(agentNames))
	for index, agent := range agentNames {
		queues[index] = make(chan map[string]any, 1<<16)
		defer close(queues[index])
		senders.Go(func() { w.deliverPopReports(ctx, client, agent, queues[index]) })
	}
	var headroom int64
	for sleepFor(ctx, 1000-w.getTimeMs()%1000) {
		w.update(func() {
			if isChanging := random.IntN(6) == 0; !w.hasIncidents {
				headroom = int64(w.audienceCount / 2)
			} else if isChanging {
				headroom = []int64{0, 3, 10, 25, 50, 100, 100, 200}[random.IntN(8)] * int64(w.audienceCount) / 1000
			}
			report := w.buildPopReport(pop, headroom)
			for _, queue := range queues {
				queue <- report
			}
		})
	}
}

func (w *world) buildPopReport(pop int, headroom int64) map[string]any {
	nowMs := w.getTimeMs()
	loadKbps := 0
	for _, v := range w.viewers {
		if v.path == pop {
			w.advanceMeter(v, nowMs)
			loadKbps += ladderKbps[v.ceiling.findRung(nowMs)]
		}
	}
	w.record.Adverts = append(w.record.Adverts, advert{Pop: pop, TimeMs: nowMs, Headroom: headroom})
	return map[string]any{
		"pop": pops[pop].Name, "at_ms": w.origin.UnixMilli() + nowMs, "capacity_kbps": w.audienceCount * 3000,
		"load_kbps": loadKbps, "headroom": headroom, "cumulative_bytes": (w.meterBits[pop] + 7) / 8,
	}
}

// sendRequest makes a request with a timeout of replyTimeoutMs, and returns the body of a successful response.
func sendRequest(ctx context.Context, client *http.Client, method, url string, body io.Reader) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeoutMs*time.Millisecond)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return nil, fmt.Errorf("%s %s: %s", method, url, response.Status)
	}
	return io.ReadAll(response.Body)
}

// sendJSON calls sendRequest with input as the body, unless it is nil, and decodes the response into output.
func sendJSON(ctx context.Context, client *http.Client, method, url string, input, output any) error {
	var body io.Reader
	if input != nil {
		encoded, err := json.Marshal(input)
		if err != nil {
			return err
		}
		body = bytes.NewReader(encoded)
	}
	response, err := sendRequest(ctx, client, method, url, body)
	if err != nil {
		return err
	}
	return json.Unmarshal(response, output)
}
