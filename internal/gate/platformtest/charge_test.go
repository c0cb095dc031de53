//go:build browser

package platformtest

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
)

const segmentURI = "/live/300/1.m4s"

// sendRaw sends a request with exactly headerLines, and returns all bytes of the response.
func (v *viewer) sendRaw(uri string, headerLines ...string) []byte {
	address, _ := url.Parse(v.baseURL)
	connection, err := net.Dial("tcp", address.Host)
	require.NoError(v.t, err)
	defer connection.Close()
	if address.Scheme == "https" {
		configuration := v.client.Transport.(*http.Transport).TLSClientConfig.Clone()
		configuration.ServerName = address.Hostname()
		connection = tls.Client(connection, configuration)
	}
	_, err = fmt.Fprintf(connection, "GET /s/%s%s HTTP/1.1\r\nHost: pop\r\n%s\r\n", v.token, uri, strings.Join(append(headerLines, ""), "\r\n"))
	require.NoError(v.t, err)
	var received bytes.Buffer
	response, err := http.ReadResponse(bufio.NewReader(io.TeeReader(connection, &received)), nil)
	require.NoError(v.t, err)
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(v.t, err)
	require.NoError(v.t, response.Body.Close())
	return received.Bytes()
}

// drawHeaders returns range, conditional and echoed headers, some of them repeated or malformed.
func drawHeaders(random *rand.Rand) (lines []string) {
	first, length := random.IntN(90_000), random.IntN(1<<random.IntN(18))
	const date = "Sat, 01 Jun 2030 00:00:00 GMT"
	ranges := []string{
		fmt.Sprintf("Range: bytes=%d-%d", first, first+length), "Range: bytes=0-0", fmt.Sprintf("range: bytes=%d-", first), fmt.Sprintf("Range: bytes=-%d", length),
		fmt.Sprintf("Range: bytes=%d-%d", first+length, first), "Range: bytes=0-0" + strings.Repeat(",2-2", 500), "Range: bytes= 0-0", "Range:", "Range: bytes=0-0,",
	}
	others := append([]string{
		"If-Range:", `If-Range: "a"`, "If-Range: " + date, "If-Match: *", `If-Match: "a"`, "If-None-Match: *", "If-Modified-Since: " + date,
		"If-Unmodified-Since: " + date, "Accept-Encoding: gzip", "Origin: https://" + strings.Repeat("a", 3000),
		"Access-Control-Request-Headers: " + strings.Repeat("b", 3000),
	}, ranges[:3]...)
	lines = []string{ranges[random.IntN(1+random.IntN(len(ranges)))]}
	for _, index := range random.Perm(len(others))[:random.IntN(3)] {
		lines = append(lines, others[index])
	}
	random.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	return lines
}

// Each request is the first of a session, so the saved bucket shows its charge.
func TestNginxSendsAtMostTheChargedBytesAndLogsThem(t *testing.T) {
	t.Parallel()
	const requestCount = 400
	for name, directives := range map[string]string{"files": "", "origin": "proxy_pass ORIGIN;"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startNginx(t, directives)
			writeFile(t, p.directory+segmentURI, make([]byte, 75_000))
			writeFile(t, p.directory+"/live/master.m3u8", []byte("#EXTM3U\n"+strings.Repeat("#A\n", 5000)))
			random := rand.New(rand.NewPCG(1, 2))
			receivedBytes := map[string]int{}
			descriptions := map[string]string{}
			for range requestCount {
				v := p.newViewer(t)
				uri := []string{segmentURI, "/live/master.m3u8"}[random.IntN(5)/4]
				lines := drawHeaders(random)
				response := v.sendRaw(uri, lines...)
				if bytes.HasPrefix(response, []byte("HTTP/1.1 400")) {
					// nginx refuses a repeated conditional header before it reads the token.
					continue
				}
				receivedBytes[v.token] = len(response)
				descriptions[v.token] = fmt.Sprintf("%s with %.40q got %.12q", uri, lines, response)
				if header, _, _ := bytes.Cut(bytes.ToLower(response), []byte("\r\n\r\n")); bytes.Contains(header, []byte("etag")) || bytes.Contains(header, []byte("last-modified")) {
					t.Fatalf("%s, with a validator", descriptions[v.token])
				}
			}
			p.stopGate()
			chargedBytes := readCharges(t, p.options.StatePath)
			var lines []string
			launchertest.WaitUntil(t, "the log has every request", func() bool {
				log, _ := os.ReadFile(filepath.Join(p.directory, "steer.jsonl"))
				lines = strings.Split(strings.TrimSpace(string(log)), "\n")
				return len(lines) > len(receivedBytes)
			})
			servedCount := 0
			for _, line := range lines {
				var record struct {
					Token, Refusal string
					Bytes          int
				}
				require.NoError(t, json.Unmarshal([]byte(line), &record))
				received, isRequested := receivedBytes[record.Token]
				if !isRequested || record.Refusal != "" {
					continue
				}
				servedCount++
				if charged := chargedBytes[record.Token]; received > charged || received != record.Bytes {
					t.Errorf("%s: %d bytes were received, %d charged and %d logged", descriptions[record.Token], received, charged, record.Bytes)
				}
			}
			if servedCount < requestCount/2 {
				t.Errorf("%d of %d requests were served, expected at least half", servedCount, requestCount)
			}
		})
	}
}

// net/http removes the tabs around a header's value, and nginx does not.
func TestNginxRefusesATabInAHeaderThatDeterminesTheCharge(t *testing.T) {
	t.Parallel()
	v := startNginx(t, "").newViewer(t)
	for _, line := range []string{"Range:\tbytes=0-0", "Range: bytes=0-0\t", "Origin: a\t\t", "Access-Control-Request-Headers:\t\ta"} {
		if response := v.sendRaw(segmentURI, line); !bytes.HasPrefix(response, []byte("HTTP/1.1 400")) {
			t.Errorf("%q got %.12q and %d bytes, expected 400", line, response, len(response))
		}
	}
}

func TestRefusalIsShortWhateverItsRequest(t *testing.T) {
	t.Parallel()
	for _, v := range []*viewer{startNginx(t, "").newViewer(t), startWorker(t).newViewer(t)} {
		value := strings.Repeat("a", 3000)
		byteCount := len(v.sendRaw("/unknown", "Origin: "+value, "Access-Control-Request-Headers: "+value))
		if byteCount > 1000 {
			t.Errorf("the refusal of %s has %d bytes, expected at most 1000", v.baseURL, byteCount)
		}
	}
}

func TestNginxLogsEveryRefusalAndKeepsItShort(t *testing.T) {
	t.Parallel()
	const maxRefusalBytes = 480
	p := startNginx(t, "")
	sumLoggedBytes := func() (sum int) {
		log, _ := os.ReadFile(filepath.Join(p.directory, "steer.jsonl"))
		for line := range bytes.Lines(log[:bytes.LastIndexByte(log, '\n')+1]) {
			var record struct {
				Path  string
				Bytes int
			}
			require.NoError(t, json.Unmarshal(line, &record))
			// startNginx has requested that path.
			if record.Path != "/unknown" {
				sum += record.Bytes
			}
		}
		return sum
	}
	receivedBytes := 0
	for _, request := range [][2]string{
		{"/live/7500/1.m4s", "Access-Control-Request-Headers: " + strings.Repeat("a", 400)}, {"/../../other", "User-Agent: Chrome/140"}, {segmentURI, "Accept: */*"},
		{segmentURI, "Range:\tbytes=0-0"}, {segmentURI, "Host: repeated"}, {"/../../../above-the-root", "Accept: */*"},
	} {
		response := p.newViewer(t).sendRaw(request[0], request[1])
		if receivedBytes += len(response); len(response) > maxRefusalBytes {
			t.Errorf("%q has %d bytes, expected at most %d", response, len(response), maxRefusalBytes)
		}
	}
	launchertest.WaitUntil(t, fmt.Sprintf("the log has all %d bytes", receivedBytes), func() bool { return sumLoggedBytes() == receivedBytes })
}

// readCharges returns, by token, what each session's bucket lacks to its capacity.
func readCharges(t *testing.T, statePath string) map[string]int {
	content, err := os.ReadFile(statePath)
	require.NoError(t, err)
	charges := map[string]int{}
	_, sessions, _ := bytes.Cut(content, []byte("\n"))
	reader := bytes.NewReader(sessions)
	for decoder := gob.NewDecoder(reader); reader.Len() > 0; {
		var saved struct {
			Tokens      []string
			Grant       gate.Grant
			MediaBucket struct{ Bits int64 }
		}
		require.NoError(t, decoder.Decode(new(string)))
		require.NoError(t, decoder.Decode(&saved))
		for _, token := range saved.Tokens {
			charges[token] = int(saved.Grant.Steps[2].BucketKbps*depthMs-saved.MediaBucket.Bits) / 8
		}
	}
	return charges
}

func TestWorkerSendsOnlyTheChargedRange(t *testing.T) {
	t.Parallel()
	v := startWorker(t).newViewer(t)
	v.ceilings.Store(v.session, int64(300))
	start := time.Now()
	byteCount := 0
	for _, line := range []string{"If-Range:", `If-Range: "a"`, "Origin: https://" + strings.Repeat("a", 10_000)} {
		for range 3 {
			byteCount += len(v.sendRaw(segmentURI, "Range: bytes=0-0", line))
		}
	}
	if limit := 300 * (time.Since(start).Milliseconds() + 1 + depthMs) / 8; int64(byteCount) > limit {
		t.Errorf("the session got %d bytes, expected at most %d", byteCount, limit)
	}
}

// The runtime has a quota of 10,000 timers for an object, and each read of the origin has a timeout of 30 s.
func TestWorkerKeepsNoTimerOfAFinishedRequest(t *testing.T) {
	t.Parallel()
	v := startWorker(t).newViewer(t)
	v.ceilings.Store(v.session, int64(1_000_000))
	v.client.Transport = &http.Transport{MaxIdleConnsPerHost: 16}
	var group sync.WaitGroup
	for range 16 {
		group.Go(func() {
			for range 650 {
				if status := v.get("/live/master.m3u8").status; status != http.StatusOK {
					t.Errorf("status %d, expected 200", status)
					return
				}
			}
		})
	}
	group.Wait()
}

// The burst follows the save of the session's first request, so only a later save has it.
func TestWorkerSavesTheLastChargesOfASession(t *testing.T) {
	t.Parallel()
	p := startWorker(t)
	v := p.newViewer(t)
	v.get("/live/1.part")
	v.get("/live/300/777.m4s")
	launchertest.WaitUntil(t, "the storage has the last request", func() bool {
		paths, _ := filepath.Glob(filepath.Join(p.storageDirectory, "*", "*"))
		for _, path := range paths {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte("/live/300/777.m4s")) {
				return true
			}
		}
		return false
	})
}
