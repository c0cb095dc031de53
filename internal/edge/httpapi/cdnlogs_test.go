package httpapi

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge/httpapi/cdnlog/logtest"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

func (v *viewer) buildLogEntry(status int, cmcd string) logtest.Entry {
	return logtest.Entry{At: v.now.Time(), Pop: "cdn-a", Host: "A.example", Token: v.token, Path: "/live/7.m4s", CMCD: cmcd, Status: status, ByteCount: 151_000}
}

func TestEachLogFormatGivesTheSameRecord(t *testing.T) {
	for _, format := range logtest.Formats {
		t.Run(format, func(t *testing.T) {
			v := newFixture(t).startPlaying(popA)
			postEntry := func(entry logtest.Entry) logResult {
				delivery := logtest.BuildDelivery(format, string(pki.LogStream), []logtest.Entry{entry})
				var headers []string
				for name := range delivery.Header {
					headers = append(headers, name, delivery.Header.Get(name))
				}
				result := decodeResponse[firehoseResult](t, v.send(http.MethodPost, delivery.Target, string(delivery.Body), headers...), http.StatusOK)
				expectEqual(t, "requestId", result.RequestID, delivery.Header.Get(firehoseRequestHeader))
				return result.logResult
			}
			entry := v.buildLogEntry(http.StatusPartialContent, `bl=3000,br=600,ot=v,sid="a b"`)
			expectEqual(t, "result", postEntry(entry), logResult{Accepted: 1})
			expectEqual(t, "time", v.edge.lastRecord.Measurement.At, *v.now)
			v.expectReport("", "path:cdn-a bitrate_kbps:600 buffer_ms:3000")

			postEntry(v.buildLogEntry(http.StatusBadGateway, "br=600,v=3"))
			postEntry(v.buildLogEntry(0, ""))
			v.expectReport("", "path:cdn-a errors:1")

			*v.now += clock.Minute
			expectEqual(t, "result of a late line", postEntry(entry), logResult{Stale: 1})
			expectEqual(t, "bytes of a late line", v.edge.lastLine.ByteCount, 151_000)
		})
	}
}

func TestRefusalOfAValidSessionBlamesOnlyAPopWithoutAGate(t *testing.T) {
	for _, test := range []struct {
		gate               config.Gate
		signatureLifetime  clock.Millis
		expectedErrorCount uint32
	}{{"", 0, 1}, {"", clock.Minute, 1}, {"", -clock.Minute, 0}, {config.GateEdgeCompute, 0, 0}} {
		for _, status := range []int{http.StatusUnauthorized, http.StatusForbidden} {
			v := newFixture(t).startPlaying(popA)
			v.server.getCatalog().topology.Pops[popA].Gate = test.gate
			entry := v.buildLogEntry(status, "")
			if test.signatureLifetime != 0 {
				entry.Token += fmt.Sprintf(".%d", (*v.now+test.signatureLifetime)/clock.Second)
				entry.Token = strings.Replace(entry.Token, ".", ".a~signature.", 1)
			}
			delivery := logtest.BuildDelivery(config.DefaultLogFormatName, string(pki.LogStream), []logtest.Entry{entry})
			expectEqual(t, "result", v.postLog("", string(delivery.Body)), logResult{Accepted: 1})
			expectEqual(t, fmt.Sprintf("errors of %d with %+v", status, test), v.edge.lastRecord.Measurement.ErrorCount, test.expectedErrorCount)
		}
	}
}

func TestRefusalOfOneViewerDoesNotBlameAPopThatServesOthers(t *testing.T) {
	f := newFixture(t)
	f.server.getCatalog().topology.Pops[popA].Gate = ""
	countErrors := func(v *viewer, status int) uint32 {
		delivery := logtest.BuildDelivery(config.DefaultLogFormatName, string(pki.LogStream), []logtest.Entry{v.buildLogEntry(status, "")})
		v.postLog("", string(delivery.Body))
		return v.edge.lastRecord.Measurement.ErrorCount
	}
	served, blocked := f.startPlaying(popA), f.startPlaying(popA)
	countErrors(served, http.StatusOK)
	expectEqual(t, "errors beside a served viewer", countErrors(blocked, http.StatusForbidden), 0)

	*f.now += clock.Second
	f.server.getCatalog().served = servedTokens{keysChangedAt: *f.now, pops: make([]servedTimes, popB+1)}
	countErrors(served, http.StatusOK)
	signedAnew := f.startPlaying(popA)
	expectEqual(t, "errors of the first token of new keys", countErrors(signedAnew, http.StatusForbidden), 1)
	expectEqual(t, "errors of a token of the earlier keys", countErrors(blocked, http.StatusForbidden), 0)

	*f.now += servedMemory + clock.Second
	expectEqual(t, "errors while nobody is served", countErrors(blocked, http.StatusForbidden), 1)
}

func TestLogTimesAndCMCDPrefixesAreRead(t *testing.T) {
	now := startTime + 4*interval
	for _, timestamp := range []any{
		now / 1000, fmt.Sprint(int64(now / 1000)), now, now * 1000, now * 1_000_000,
		now.Time().UTC().Format(time.RFC3339), now.Time().In(time.FixedZone("", 3600)).Format("2006-01-02T15:04:05.000000Z07:00"),
	} {
		for _, cmcd := range []string{"br=600,ot=v", "//1.0@V/br=600,ot=v", "CMCD=br%3D600", "cmcd=//1.0@V/br=600", "CMCD=br%253D600", "CMCD%3Dbr%253D600"} {
			v := newFixture(t).startPlaying(popA)
			line, _ := json.Marshal(map[string]any{"time": timestamp, "pop": "cdn-a", "token": v.token, "status": "206", "cmcd": cmcd})
			expectEqual(t, "result of "+string(line), v.postLog("", string(line)), logResult{Accepted: 1})
			v.postLog("", v.buildLogLine("cdn-a", http.StatusOK, "br=1500,ot=i"))
			v.expectReport("", "path:cdn-a bitrate_kbps:600")
		}
	}
}

func TestOperatorAddsALogFormat(t *testing.T) {
	v := startFixture(t, new(startTime), false, `
log_formats:
  - {name: csv, separator: ",", columns: [ts, agent, uri, size], fields: {time: ts, url: uri, bytes: size}}`).startPlaying(popA)
	body := fmt.Sprintf("%d,\"a, b\",\"https://a.example/s/%s/1.m4s?x=1&CMCD=bl=900,br=600\",77\r\n1,2\r\n", *v.now, v.token)
	expectEqual(t, "result", v.postLog("format=CSV&pop=cdn-a", body),
		logResult{Accepted: 1, Invalid: 1, FirstError: "line 2: found 2 columns separated by ',', expected 4"})
	expectEqual(t, "bytes", v.edge.lastLine.ByteCount, 77)
	expectEqual(t, "OffsetMs", clock.Millis(v.edge.lastLine.OffsetMs), *v.now%clock.Hour)
	v.expectReport("", "path:cdn-a bitrate_kbps:600 buffer_ms:900")
	expectEqual(t, "status of an unknown format", v.sendAs(pki.LogStream, http.MethodPost, CDNLogsPath+"?format=tsv", body).Code, http.StatusBadRequest)
	expectEqual(t, "status with a wrong access key", v.send(http.MethodPost, CDNLogsPath, "", "X-Amz-Firehose-Access-Key", "backend").Code, http.StatusUnauthorized)
}

func TestFirehoseEnvelopeMayHaveSpacesAndEscapes(t *testing.T) {
	f := newFixture(t)
	postEnvelope := func(body string) *httptest.ResponseRecorder {
		return f.sendAs(pki.LogStream, http.MethodPost, CDNLogsPath, body, firehoseRequestHeader, "1")
	}
	// The first record has two lines. Only the last one is valid.
	valid := base64.StdEncoding.EncodeToString([]byte(f.startPlaying(popA).buildLogLine("cdn-a", http.StatusOK, "")))
	body := `{ "records" : [ { "data" : "Pz8\/Cng\u003d" }, {"data":""}, {"data":"eA=="}, {"data":"` + valid + `"} ], "requestId" : "1" }`
	expectEqual(t, "line count", decodeResponse[firehoseResult](t, postEnvelope(body), http.StatusOK).Invalid, 3)
	for _, malformed := range []string{body[:30], `{"records":[{"data":"*"}]}`} {
		expectEqual(t, "status of "+malformed, postEnvelope(malformed).Code, http.StatusBadRequest)
	}
}
