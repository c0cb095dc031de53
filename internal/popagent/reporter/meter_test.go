package reporter

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/logship"
	"kiwara.example/steer/internal/runtime/clock"
)

const testTime = 1_800_000_000 * clock.Second

type meterFixture struct {
	testing.TB
	*meter
	logPath string
	writer  *os.File
	shipped strings.Builder
}

func newMeterFixture(t testing.TB) *meterFixture {
	f := &meterFixture{TB: t, logPath: filepath.Join(t.TempDir(), "steer.jsonl")}
	f.reopenLog()
	f.startMeter()
	return f
}

func (f *meterFixture) reopenLog() {
	writer, err := os.OpenFile(f.logPath, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	require.NoError(f, err)
	f.Cleanup(func() { _ = writer.Close() })
	f.writer = writer
}

// startMeter replaces the meter without saving it, as a crash does.
func (f *meterFixture) startMeter() {
	m, err := openMeter(f.logPath, filepath.Join(filepath.Dir(f.logPath), "state.json"), slog.New(slog.DiscardHandler))
	require.NoError(f, err)
	f.Cleanup(m.log.close)
	f.meter = m
}

func (f *meterFixture) write(text string) {
	_, err := f.writer.WriteString(text)
	require.NoError(f, err)
}

// RoundTrip is an edge that takes every line.
func (f *meterFixture) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != logship.LookupPath {
		_, _ = io.Copy(&f.shipped, request.Body)
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

// readShipped returns what the reporter of a declared PoP ships, which is the most.
func (f *meterFixture) readShipped() string {
	f.shipped.Reset()
	synctest.Test(f.TB.(*testing.T), func(t *testing.T) {
		edges := []*logship.Edge{logship.NewEdge(&http.Client{Transport: f}, "http://edge.example")}
		router := logship.NewRouter(t.Context(), logship.Options{IsDeclared: true, ListEdges: func() []*logship.Edge { return edges }, Logger: f.logger})
		require.NoError(t, f.read(testTime, router.AddLine))
		router.Flush(testTime)
		synctest.Wait()
	})
	return f.shipped.String()
}

func formatLine(at clock.Millis, byteCount int64) string {
	return fmt.Sprintf(`{"time":%.3f,"bytes":%d}`+"\n", at.Seconds(), byteCount)
}

func TestEachLineCountsOnceAcrossRotationsAndCrashes(t *testing.T) {
	f := newMeterFixture(t)
	random := rand.New(rand.NewPCG(1, 2))
	epoch := f.epoch
	var expected int64
	for step := range 300 {
		byteCount := random.Int64N(1e6)
		expected += byteCount
		line := formatLine(testTime, byteCount)
		split := random.IntN(len(line))
		f.write(line[:split])
		switch random.IntN(8) {
		case 0:
			f.startMeter()
		case 1, 2:
			f.readShipped()
		}
		f.write(line[split:])
		if step%20 == 0 {
			require.NoError(t, os.Rename(f.logPath, fmt.Sprint(f.logPath, ".", step)))
			f.readShipped()
			f.write(line)
			expected += byteCount
			f.reopenLog()
			f.startMeter()
			f.readShipped()
			require.NoError(t, f.save())
		}
	}
	f.readShipped()
	if f.cumulativeBytes != expected || f.epoch != epoch {
		t.Errorf("the meter has %d bytes in epoch %d, expected %d in epoch %d", f.cumulativeBytes, f.epoch, expected, epoch)
	}
}

func TestLostLinesStartANewEpoch(t *testing.T) {
	for name, loseLines := range map[string]func(*meterFixture){
		"truncated": func(f *meterFixture) { require.NoError(f, os.Truncate(f.logPath, 0)) },
		"deleted while the reporter is down": func(f *meterFixture) {
			require.NoError(f, os.Remove(f.logPath))
			f.reopenLog()
			f.startMeter()
		},
	} {
		f := newMeterFixture(t)
		epoch := f.epoch
		f.write(formatLine(testTime, 1_000_000))
		f.readShipped()
		loseLines(f)
		f.write(formatLine(testTime, 7))
		f.readShipped()
		if f.epoch == epoch || f.cumulativeBytes != 7 {
			t.Errorf("%s: the meter has %d bytes, and the same epoch: %t; expected 7 in a new one", name, f.cumulativeBytes, f.epoch == epoch)
		}
	}
}

func TestOldLineIsOnlyMeteredAndInvalidOneIsSkipped(t *testing.T) {
	f := newMeterFixture(t)
	recent := formatLine(testTime-clock.Second, 500_000)
	f.write(formatLine(testTime-clock.Minute, 1000) + "GET /\n\n" + `{"time":1,"bytes":"5"}` + "\n" + strings.Repeat("x", 3*maxLineBytes) + "\n" + recent)
	shipped := f.readShipped()
	if loadKbps := f.computeLoadKbps(testTime); shipped != recent || f.cumulativeBytes != 501_000 || loadKbps != 1000 {
		t.Errorf("shipped %q, with %d bytes and %d kbit/s; expected %q, 501000 and 1000", shipped, f.cumulativeBytes, loadKbps, recent)
	}
	if f.cumulativeRequests != 2 {
		t.Errorf("the meter has %d requests, expected 2", f.cumulativeRequests)
	}
}

func BenchmarkReadLog(b *testing.B) {
	const lineCount = 100_000
	f := newMeterFixture(b)
	line := fmt.Sprintf(`{"time":%.3f,"pop":"alpha-east","token":"%s","path":"/live/chunk-3-00042.m4s","kbps":3000,"status":"200",`+
		`"bytes":750312,"duration":0.214,"cmcd":"bl%%3D5900%%2Cbr%%3D3000%%2Cmtp%%3D20000"}`+"\n", testTime.Seconds(), strings.Repeat("A", 200))
	f.write(strings.Repeat(line, lineCount))
	for b.Loop() {
		f.log.files[0].Offset = 0
		require.NoError(b, f.read(testTime, func(clock.Millis, *logship.Line) {}))
	}
	b.ReportMetric(lineCount*float64(b.N)/b.Elapsed().Seconds(), "lines/s")
}

func TestLineWithoutATokenIsMeteredAndNotShipped(t *testing.T) {
	f := newMeterFixture(t)
	f.write(fmt.Sprintf(`{"time":%.3f,"token":"","bytes":460}`+"\n", testTime.Seconds()))
	if shipped := f.readShipped(); shipped != "" || f.cumulativeBytes != 460 {
		t.Errorf("shipped %q and metered %d bytes, expected no line and 460 bytes", shipped, f.cumulativeBytes)
	}
}
