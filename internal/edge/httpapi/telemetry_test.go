package httpapi

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"kiwara.example/steer/internal/edge/httpapi/cdnlog"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/logship"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

func formatEvent(timestamp clock.Millis, members string) string {
	return fmt.Sprintf("e=t,%s,ts=%d,v=2\n", members, timestamp)
}

func TestEventsAreDatedWhateverThePlayersClock(t *testing.T) {
	const startupDuration = 900
	for offset, expectedError := range map[clock.Millis]clock.Millis{
		0: polling.MinTransit, 3 * clock.Second: polling.MinTransit,
		-400 * 24 * clock.Hour: startupDuration + clock.MaxSkew, 3 * clock.Hour: startupDuration + clock.MaxSkew,
	} {
		v := newFixture(t).join()
		*v.now += startupDuration
		for range 5 {
			v.establishClock(offset)
		}
		madeAt := *v.now
		*v.now += 700
		v.postCMCD(formatEvent(madeAt+offset, "bl=(3000)"))
		v.expectReport("", "path:cdn-a buffer_ms:3000")
		report := v.getLastReport()
		expectEqual(t, "measurement time", report.MeasuredAt(), madeAt-expectedError)
	}
}

func TestResentBacklogNeverCountsAsFresh(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		v := newFixture(t).startPlaying(popA)
		// An edge that has just adopted the session has no delay to compare with.
		if seed%2 == 0 {
			v.establishClock(0)
		}
		var backlog []string
		for range 5 {
			backlog = append(backlog, formatEvent(*v.now, "bl=(1)"))
			v.poll("")
		}
		for range 5 {
			v.poll("")
		}
		for range 3 {
			random.Shuffle(len(backlog), func(i, j int) { backlog[i], backlog[j] = backlog[j], backlog[i] })
			for _, line := range backlog {
				*v.now += clock.Millis(random.IntN(50))
				v.postCMCD(line)
			}
			v.expectReport("", "path:cdn-a")
		}
		v.establishClock(0)
		v.postCMCD(formatEvent(*v.now, "bl=(7000)"))
		v.expectReport("", "path:cdn-a buffer_ms:7000")
	}
}

func TestHazard13EventsQueuedDuringAPauseAreDropped(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.establishClock(0)
	madeAt := *v.now
	*v.now += 20 * clock.Second
	v.pollNow("")
	v.postCMCD(formatEvent(madeAt, "bl=(1)"))
	v.postCMCD("bl=2")
	v.expectReport("", "path:cdn-a")
}

func TestDatingRecoversAfterThePlayersClockIsCorrected(t *testing.T) {
	for _, offset := range []clock.Millis{-clock.Hour, clock.Hour} {
		v := newFixture(t).startPlaying(popA)
		v.establishClock(offset)
		v.postCMCD(formatEvent(*v.now, "bl=(3000)"))
		v.expectReport("", "path:cdn-a buffer_ms:3000")
	}
}

func TestCollectorAndPollMergeIntoOneReport(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.establishClock(0)
	v.postCMCD(formatEvent(*v.now, `ec=("1"),sta=r`) + formatEvent(*v.now, `bl=(500),br=(632),ec=("1"),sta=p`))
	v.expectReport("_HLS_pathway=cdn-a&_HLS_throughput=2000000", "path:cdn-a bitrate_kbps:600 buffer_ms:500 throughput_kbps:2000 errors:2")
	expectEqual(t, "separately forwarded reports", len(v.edge.measurements), 0)
}

func TestCollectorTakesVersion1InEveryMode(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	const expected = "path:cdn-a bitrate_kbps:600 buffer_ms:3000"
	v.postCMCD(`[{"bl": 3000, "br": 600, "ot": "v", "mtp": "fast"}]`, "Content-Type", "application/json")
	v.expectReport("", expected)
	v.postCMCD("", "CMCD-Request", "bl=3000", "CMCD-Object", "br=600")
	v.expectReport("", expected)
	v.send(http.MethodPost, CMCDPath+"?token="+v.token+"&"+encodeCMCD("bl=3000,br=600"), "")
	v.expectReport("", expected)
	v.postCMCD("{", "Content-Type", "application/json")
	expectEqual(t, "invalid record count", readCounter(v.server.metrics.invalidRecords), 1)
	expectEqual(t, "status of a large body", v.send(http.MethodPost, CMCDPath+"?token="+v.token, strings.Repeat("\n", maxCMCDBodyBytes+1)).Code,
		http.StatusRequestEntityTooLarge)
}

func TestCDNLogCountsEachKindOfLine(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	old := v.buildLogLine("cdn-a", http.StatusOK, "bl=1")
	for range telemetry.MaxWindow/interval + 1 {
		v.poll("")
	}
	quoted := fmt.Sprintf(`{"time":"%f","pop":"cdn-a","token":%q,"status":"503"}`, v.now.Seconds(), v.token)
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	fmt.Fprint(writer, "\ufeff", v.buildLogLine("cdn-a", http.StatusOK, "bl=3000,ot=v"), "\r\n", v.buildLogLine("cdn-z", http.StatusOK, ""),
		"not JSON\n", strings.Replace(old, v.token, "forged", 1), old, v.buildLogLine("cdn-b", http.StatusBadGateway, "mtp=100"), quoted)
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	expectEqual(t, "result", v.postLog("", compressed.String(), "Content-Encoding", "gzip"),
		logResult{Accepted: 3, Stale: 1, Invalid: 3, FirstError: `line 3: pop "cdn-z" is not a PoP of the deployment`})
	v.expectReport("", "path:cdn-a buffer_ms:3000 errors:1")

	expectEqual(t, "status of a long line", v.sendAs(pki.LogStream, http.MethodPost, CDNLogsPath, strings.Repeat("x", cdnlog.MaxLineBytes+1)).Code,
		http.StatusRequestEntityTooLarge)
	expectEqual(t, "status without the credential", v.sendAs(pki.Backend, http.MethodPost, CDNLogsPath, old).Code, http.StatusUnauthorized)
}

func TestReplicatedLogIsUsedOnlyWhereTheSessionPolls(t *testing.T) {
	f := newFixture(t)
	v := f.startPlaying(popA)
	line := v.buildLogLine("cdn-a", http.StatusOK, "bl=3000")
	expectEqual(t, "result at the session's edge", f.postLog("replicated=true", line), logResult{Accepted: 1})
	expectEqual(t, "result at another edge", f.startPeer().postLog("replicated=true", line), logResult{Ignored: 1})
}

func TestLookupNamesTheSessionsWhoseLinesTheEdgeUses(t *testing.T) {
	f := newFixture(t)
	v := f.startPlaying(popA)
	const unknownCount = 2 * logChunkLength
	body := strings.Repeat("00000000deadbeef\n", unknownCount) + v.token[:16] + "\r\n" + v.token + " cdn-z\n" + v.token + " cdn-a"
	lookUp := func(at *fixture) string {
		return fmt.Sprint(decodeResponse[logship.LookupResult](t, at.sendAs(pki.LogStream, http.MethodPost, logship.LookupPath, body), http.StatusOK))
	}
	expectEqual(t, "result at the session's edge", lookUp(f), fmt.Sprintf("{[%d %d] []}", unknownCount, unknownCount+2))
	expectEqual(t, "result at another edge", lookUp(f.startPeer()), "{[] []}")
	*f.now += 4 * interval
	expectEqual(t, "result after the player has left", lookUp(f), "{[] []}")
	expectEqual(t, "status of a negative count", f.sendAs(pki.LogStream, http.MethodPost, logship.LookupPath+"?failed=-1", "").Code, http.StatusBadRequest)
}
