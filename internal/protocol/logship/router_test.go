package logship

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fastjson"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	flushInterval = 250 * time.Millisecond
	videoMembers  = `"kbps":3000,"status":"200","cmcd":"bl%3D7400%2Cbr%3D3000%2Cot%3Dv,,,,"`
)

var testSigner = playback.NewSigner(playback.Token, func(pki.KeyPurpose) []pki.Key { return []pki.Key{{ID: 1, Secret: []byte("secret")}} })

func formatLine(session uint64, kind player.Kind, members string) []byte {
	state := playback.NewState(session, 0, 0)
	state.Kind = kind
	return fmt.Appendf(nil, `{"time":%.3f,"pop":"alpha-1","token":"%s","bytes":1000,%s}`+"\n", readClock().Seconds(), testSigner.AppendSigned(nil, &state), members)
}

// mockEdge answers after roundTrip.
type mockEdge struct {
	fixture *fixture
	// owned and tentative are its sessions.
	owned, tentative map[uint64]bool
	// isSilent holds every request until its timeout, and awaitsLedgers those with lines, after it has read them.
	isSilent, isKilled, awaitsLedgers bool
	// statuses answer the next bodies.
	statuses []int

	lines                  []string
	freshCount, ownedCount int
	lookedUpCount          int
}

type fixture struct {
	*testing.T
	*Router
	edges     []*mockEdge
	roundTrip time.Duration
	parser    fastjson.Parser
	logOutput strings.Builder
	lineCount int64
	// edgeMutex guards the edges and reported.
	edgeMutex sync.Mutex
	reported  Counts
}

func runFixture(t *testing.T, edgeCount int, isDeclared bool, run func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, roundTrip: 30 * time.Millisecond}
		var edges []*Edge
		for range edgeCount {
			edge := &mockEdge{fixture: f, owned: map[uint64]bool{}, tentative: map[uint64]bool{}}
			f.edges, edges = append(f.edges, edge), append(edges, NewEdge(&http.Client{Transport: edge}, "http://edge.example"))
		}
		f.Router = NewRouter(t.Context(), Options{
			IsDeclared: isDeclared, ListEdges: func() []*Edge { return edges }, Logger: slog.New(slog.NewTextHandler(&f.logOutput, nil)),
		})
		run(f)
		f.advance(4 * reportInterval.Duration())
		var sum int64
		for _, count := range f.GetCounts() {
			sum += count
		}
		if sum != f.lineCount {
			t.Errorf("the counts %v sum to %d, expected the %d lines", f.GetCounts(), sum, f.lineCount)
		}
	})
}

func parseSession(text string) uint64 {
	session, _ := strconv.ParseUint(text[:min(len(text), sessionIDLength)], 16, 64)
	return session
}

func (e *mockEdge) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	result, status, isHeld := e.handleRequest(request, string(body))
	answered := time.After(e.fixture.roundTrip)
	if isHeld {
		answered = nil
	}
	select {
	case <-request.Context().Done():
		return nil, request.Context().Err()
	case <-answered:
	}
	if status == 0 {
		return nil, errors.New("connection refused")
	}
	encoded, _ := json.Marshal(result)
	return &http.Response{StatusCode: status, Body: io.NopCloser(bytes.NewReader(encoded))}, nil
}

func (e *mockEdge) handleRequest(request *http.Request, body string) (result LookupResult, status int, isHeld bool) {
	e.fixture.edgeMutex.Lock()
	defer e.fixture.edgeMutex.Unlock()
	if e.isSilent || e.isKilled {
		return result, 0, e.isSilent
	}
	if request.URL.Path == LookupPath {
		for outcome, name := range OutcomeNames {
			count, _ := strconv.ParseInt(request.URL.Query().Get(name), 10, 64)
			e.fixture.reported[outcome] += count
		}
		for index, line := range strings.Split(body, "\n")[:strings.Count(body, "\n")] {
			e.lookedUpCount++
			if session := parseSession(line); e.owned[session] {
				result.Owned = append(result.Owned, index)
			} else if e.tentative[session] {
				result.Tentative = append(result.Tentative, index)
			}
		}
		return result, http.StatusOK, false
	}
	for line := range strings.Lines(body) {
		e.lines = append(e.lines, line)
		if e.owned[parseSession(fastjson.GetString([]byte(line), "token"))] {
			e.ownedCount++
		}
		if readClock().Seconds()-fastjson.GetFloat64([]byte(line), "time") < 1 {
			e.freshCount++
		}
	}
	status = http.StatusOK
	if len(e.statuses) > 0 {
		status, e.statuses = e.statuses[0], e.statuses[1:]
	}
	return result, status, e.awaitsLedgers
}

func (f *fixture) addLine(text []byte) {
	line, err := ParseLine(&f.parser, text)
	require.NoError(f, err)
	f.lineCount++
	f.AddLine(readClock(), &line)
}

// advance returns while every request is blocked, so that the test may use the edges.
func (f *fixture) advance(duration time.Duration) {
	for range duration / flushInterval {
		f.Flush(readClock())
		time.Sleep(flushInterval)
	}
	synctest.Wait()
	f.edgeMutex.Lock()
	defer f.edgeMutex.Unlock()
}

// play adds the four lines of a segment every 2 s, for each session from 1 to sessionCount.
func (f *fixture) play(sessionCount uint64, getKind func(session uint64) player.Kind, segmentCount int) {
	for range segmentCount {
		for session := uint64(1); session <= sessionCount; session++ {
			f.addLine(formatLine(session, getKind(session), videoMembers))
			for index, objectType := range []string{"a", "m", "m"} {
				f.addLine(formatLine(session, getKind(session), fmt.Sprintf(`"path":"/%d","status":"200","cmcd":"ot%%3D%s,,,,"`, index, objectType)))
			}
		}
		f.advance(2 * time.Second)
	}
}

func getMixedKind(session uint64) player.Kind { return player.Kind(session % uint64(player.KindCount)) }

func getStandardKind(uint64) player.Kind { return player.Standard }

// assignSessions gives the edges the sessions from 1 to sessionCount in turn.
func (f *fixture) assignSessions(sessionCount uint64) {
	for session := uint64(1); session <= sessionCount; session++ {
		f.edges[session%uint64(len(f.edges))].owned[session] = true
	}
}

func TestEdgeGetsOnlyTheLinesOfItsOwnSessions(t *testing.T) {
	const ownCount, segmentCount = 30, 10
	for _, edgeCount := range []int{2, 20} {
		runFixture(t, edgeCount, false, func(f *fixture) {
			sessionCount := uint64(ownCount * edgeCount)
			f.assignSessions(sessionCount)
			f.play(sessionCount, getMixedKind, segmentCount)
			// A third of the sessions are modules. Each other one is searched once, and then checked with each segment.
			const expectedLineCount = ownCount * 2 / 3 * segmentCount
			expectedLookupCount := int(sessionCount)*2/3 + ownCount*2/3*(segmentCount-1)
			for index, edge := range f.edges {
				// The first heartbeat precedes the answers.
				if len(edge.lines) > expectedLineCount+1 || edge.ownedCount < expectedLineCount || edge.lookedUpCount != expectedLookupCount {
					f.Errorf("edge %d of %d got %d lines, %d of its sessions, and %d lookups; expected %d lines and %d lookups",
						index, edgeCount, len(edge.lines), edge.ownedCount, edge.lookedUpCount, expectedLineCount, expectedLookupCount)
				}
			}
		})
	}
}

func TestLinesFollowASessionToAnotherEdge(t *testing.T) {
	for name, leave := range map[string]func(*mockEdge){
		"left":      func(e *mockEdge) { clear(e.owned) },
		"killed":    func(e *mockEdge) { e.isKilled = true },
		"silent":    func(e *mockEdge) { e.isSilent = true },
		"tentative": func(e *mockEdge) { e.tentative, e.owned = e.owned, nil },
	} {
		runFixture(t, 3, false, func(f *fixture) {
			f.edges[0].owned[1] = true
			f.play(1, getStandardKind, 30)
			leave(f.edges[0])
			f.play(1, getStandardKind, 4)
			f.edges[2].owned[1] = true
			f.play(1, getStandardKind, 5)
			if actual := f.edges[2].ownedCount; actual < 4 {
				f.Errorf("%s: the session's new edge got %d of its 5 video lines, expected at least 4", name, actual)
			}
		})
	}
}

func TestSilentEdgeDelaysNoOtherEdgesLines(t *testing.T) {
	runFixture(t, 2, false, func(f *fixture) {
		f.edges[0].isSilent, f.edges[1].owned[1] = true, true
		f.addLine(formatLine(1, player.Standard, videoMembers))
		f.advance(2 * flushInterval)
		if actual := f.edges[1].ownedCount; actual != 1 {
			f.Errorf("the session's edge has %d lines after two flushes, expected its first one", actual)
		}
	})
}

func TestSessionWithoutAnEdgeIsSearchedRarely(t *testing.T) {
	runFixture(t, 2, false, func(f *fixture) {
		f.play(1, getStandardKind, 150)
		before := f.edges[0].lookedUpCount
		f.play(1, getStandardKind, 150)
		if actual := f.edges[0].lookedUpCount - before; actual != 10 {
			f.Errorf("the session was searched %d times in its second 5 minutes, expected 10", actual)
		}
	})
}

func TestTokenThatAGateRefusesIsNotSearched(t *testing.T) {
	runFixture(t, 1, false, func(f *fixture) {
		f.addLine(formatLine(1, player.Passive, `"status":"0","refusal":"403"`))
		f.advance(time.Second)
		if actual := f.edges[0].lookedUpCount; actual != 0 {
			f.Errorf("the edge got %d lookups, expected none", actual)
		}
	})
}

func TestTokensThatAPopRefusesLeaveRoomInTheSearch(t *testing.T) {
	runFixture(t, 1, false, func(f *fixture) {
		const refusedCount, playingCount = maxLookupPartBytes / 50, 100
		f.assignSessions(playingCount + 1)
		for session := range uint64(refusedCount) {
			f.addLine(formatLine(playingCount+1+session, player.Passive, `"status":403`))
		}
		for session := range uint64(playingCount) {
			f.addLine(formatLine(1+session, player.Passive, videoMembers))
		}
		f.advance(time.Second)
		if actual := f.edges[0].ownedCount; actual < playingCount+1 {
			f.Errorf("the edge got %d lines of its sessions, expected those of %d that play and 1 that is refused", actual, playingCount)
		}
	})
}

func TestOnlyRoutineLinesAreLeftOut(t *testing.T) {
	for members, isShipped := range map[string]bool{
		`"status":"200","cmcd":",,,,"`:                         false,
		`"status":206,"cmcd":"br%3d128%2cot%3da%2csta%3dp,,,"`: false,
		`"status":"200","cmcd":",mtp=900, ot=m,,"`:             false,
		`"status":"200","kbps":3000,"cmcd":",,,,"`:             true,
		`"status":"200","cmcd":"bl%3D100,,,,"`:                 true,
		`"status":"200","cmcd":"ot%3Dav,,,,"`:                  true,
		`"status":"503","cmcd":"ot%3Dm,,,,"`:                   true,
		`"status":"0","refusal":"499","cmcd":"ot%3Da,,,,"`:     true,
		`"status":"200","cmcd":"bs%2Cot%3Da,,,,"`:              true,
		`"status":"200","cmcd":",su,ot=m,,"`:                   true,
		`"status":"200","cmcd":"ot%3Dm%2Csta%3Dr,,,,"`:         true,
	} {
		runFixture(t, 1, false, func(f *fixture) {
			f.assignSessions(1)
			f.addLine(formatLine(1, player.Standard, videoMembers))
			f.addLine(formatLine(1, player.Standard, members))
			f.advance(routineInterval.Duration())
			if actual := f.GetCounts()[Delivered] == 2; actual != isShipped {
				f.Errorf("a line with %s was shipped: %t, expected %t", members, actual, isShipped)
			}
			f.addLine(formatLine(1, player.Standard, members))
			f.advance(time.Second)
			if f.GetCounts()[Unneeded] == 2 {
				f.Errorf("a line with %s was left out after a silence of routineInterval", members)
			}
		})
	}
}

func TestNewestLineReachesAnEdgeEvenIfNoneNeedsIt(t *testing.T) {
	for kind := range player.KindCount {
		runFixture(t, 1, false, func(f *fixture) {
			var last []byte
			for range 10 {
				last = formatLine(1, kind, videoMembers)
				f.addLine(last)
				f.advance(flushInterval)
			}
			f.advance(2 * time.Second)
			if lines := f.edges[0].lines; len(lines) == 0 || len(lines) > 4 || lines[len(lines)-1] != string(last) {
				f.Errorf("with kind %d the edge got %q, expected a line a second that end with the newest", kind, lines)
			}
		})
	}
}

func TestEachLineOfADeclaredPopReachesOneEdge(t *testing.T) {
	runFixture(t, 4, true, func(f *fixture) {
		f.assignSessions(40)
		f.play(60, getMixedKind, 5)
		f.addLine(fmt.Appendf(nil, `{"time":%.3f,"token":"forged","bytes":5}`+"\n", readClock().Seconds()))
		f.edges[0].isKilled, f.edges[1].isSilent = true, true
		f.play(60, getMixedKind, 10)
		f.advance(10 * time.Second)
		countByLine := map[string]int{}
		for _, line := range append(append(append(f.edges[0].lines, f.edges[1].lines...), f.edges[2].lines...), f.edges[3].lines...) {
			if countByLine[line]++; countByLine[line] > 1 {
				f.Fatalf("%q has arrived twice", line)
			}
		}
		if counts := f.GetCounts(); int64(len(countByLine)) != f.lineCount || counts[Delivered] != f.lineCount {
			f.Errorf("the edges got %d lines, and the counts are %v; expected %d delivered", len(countByLine), counts, f.lineCount)
		}
	})
}

func TestRefusedLinesAreNotSentAgain(t *testing.T) {
	runFixture(t, 1, true, func(f *fixture) {
		f.edges[0].statuses = []int{http.StatusServiceUnavailable, http.StatusBadRequest}
		f.addLine(formatLine(1, player.Module, videoMembers))
		f.advance(10 * time.Second)
		if actual := len(f.edges[0].lines); actual != 2 {
			f.Errorf("the edge got %d requests, expected 2", actual)
		}
	})
}

func TestLinesStayFreshWhileAnEdgeWaitsForTheLedgers(t *testing.T) {
	runFixture(t, 1, true, func(f *fixture) {
		f.assignSessions(1)
		edge := f.edges[0]
		edge.awaitsLedgers = true
		const batchCount = 160
		for range batchCount {
			f.addLine(formatLine(1, player.Standard, videoMembers))
			f.advance(flushInterval)
		}
		if edge.freshCount != batchCount || len(edge.lines) != batchCount {
			f.Errorf("the edge got %d lines, of which %d were fresh; expected %d fresh ones", len(edge.lines), edge.freshCount, batchCount)
		}
	})
}

func TestRoundTripDoesNotLimitTheRate(t *testing.T) {
	runFixture(t, 1, true, func(f *fixture) {
		f.roundTrip = 200 * time.Millisecond
		// This is 32 MB/s. One body at a time would carry 5.
		members := `"path":"` + strings.Repeat("x", 100_000) + `"`
		for range 8 {
			for range 80 {
				f.addLine(formatLine(1, player.Module, members))
			}
			f.advance(flushInterval)
		}
		if counts := f.GetCounts(); counts[Delivered] != f.lineCount {
			f.Errorf("the counts are %v, expected %d delivered lines", counts, f.lineCount)
		}
	})
}

func TestEveryLossIsLoggedAndReportedOnce(t *testing.T) {
	runFixture(t, 1, true, func(f *fixture) {
		stale := formatLine(1, player.Module, videoMembers)
		f.advance(10 * time.Second)
		f.addLine(stale)
		f.edges[0].isSilent = true
		members := `"path":"` + strings.Repeat("x", maxBodyBytes*2/3) + `"`
		for range maxOpenBodyCount + 2 {
			f.addLine(formatLine(1, player.Module, members))
		}
		f.advance(12 * time.Second)
		f.edges[0].isSilent = false
		f.advance(12 * time.Second)
		if expected := (Counts{Stale: 1, Overflow: 2, Failed: maxOpenBodyCount}); f.reported != expected {
			f.Errorf("the edge was told of %v, expected %v", f.reported, expected)
		}
		if output := f.logOutput.String(); !strings.Contains(output, "stale=1 overflow=2") || !strings.Contains(output, "failed=48") {
			f.Errorf("the logger got %q, expected each loss", output)
		}
	})
}

func BenchmarkAddLine(b *testing.B) {
	router := NewRouter(b.Context(), Options{ListEdges: func() []*Edge { return nil }, Logger: slog.New(slog.DiscardHandler)})
	var lines [][]byte
	for session := range uint64(250_000) {
		lines = append(lines, formatLine(session, getMixedKind(session), videoMembers))
	}
	var parser fastjson.Parser
	var now clock.Millis
	for index := 0; b.Loop(); index++ {
		line, _ := ParseLine(&parser, lines[index%len(lines)])
		now = max(now, line.At)
		router.AddLine(now, &line)
	}
}
