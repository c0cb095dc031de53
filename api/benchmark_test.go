package api_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	connectionCount = 4000
	// sessionCount keeps each session within its rate limit at up to 90,000 requests a second.
	sessionCount        = 160_000
	measurementDuration = 10 * time.Second
	oneCore             = "GOMAXPROCS=1"
	bareServerVariable  = "STEER_BENCHMARK_BARE_ADDRESS"
)

// TestMain turns the test binary into the bare server when bareServerVariable is set.
func TestMain(m *testing.M) {
	if address := os.Getenv(bareServerVariable); address != "" {
		panic(http.ListenAndServe(address, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNoContent) })))
	}
	m.Run()
}

// mintTokens returns the tokens of sessions that are playing on popName.
func mintTokens(b testing.TB, c *cluster) (tokens [][]byte) {
	secrets, err := pki.OpenStore(c.SecretsDirectory, c.findNode(edgeName))
	require.NoError(b, err)
	signer := playback.NewSigner(playback.Token, secrets.GetKeys)
	random := rand.New(rand.NewPCG(1, 1))
	now := clock.FromTime(time.Now())
	for index := range sessionCount {
		state := playback.NewState(random.Uint64(), topology.NewCohortID(0, index%2, index/2%2), now+clock.Hour)
		state.Path = 0
		state.PricedPath = 0
		state.IssuedAt = now
		state.Ceiling = player.Grant{Kbps: 3000, CeilingUntil: now + 10*clock.Second}
		tokens = append(tokens, signer.AppendSigned(nil, &state))
	}
	return tokens
}

// pollSessions sends what hls.js with the browser module sends, for each of tokens in turn, and follows RELOAD-URI.
func pollSessions(address string, tokens [][]byte, completed *atomic.Int64, until time.Time) error {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	var queries [][]byte
	for _, token := range tokens {
		queries = append(queries, append([]byte("token="), token...))
	}
	suffix := fmt.Appendf(nil, "&_HLS_pathway=%s&_HLS_throughput=39527006&CMCD=%s HTTP/1.1\r\nHost: steer.example.com\r\n"+
		"Origin: https://www.example.com\r\nAccept: */*\r\nUser-Agent: Mozilla/5.0 (X11; Linux x86_64) Chrome/140.0.0.0\r\n\r\n",
		popName, url.QueryEscape(`v=2,sta=p,bl=(7400),url="https://north.alpha.example",br=(3032),mtp=(39500)`))
	reader := bufio.NewReader(connection)
	for index := 0; time.Now().Before(until); index = (index + 1) % len(tokens) {
		if _, err := fmt.Fprintf(connection, "GET /v1/steer?%s%s", queries[index], suffix); err != nil {
			return err
		}
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return err
		}
		body, err := io.ReadAll(response.Body)
		_ = response.Body.Close()
		if err != nil || response.StatusCode >= http.StatusMultipleChoices {
			return fmt.Errorf("status %d, body %q, error %w", response.StatusCode, body, err)
		}
		if _, reload, found := bytes.Cut(body, []byte("/v1/steer?")); found {
			queries[index], _, _ = bytes.Cut(reload, []byte(`"`))
		}
		completed.Add(1)
	}
	return nil
}

// measureRate runs clients, and returns the operations that they complete per second after a warm-up.
func measureRate(b *testing.B, clientCount int, runClient func(index int, until time.Time, completed *atomic.Int64) error) float64 {
	var group errgroup.Group
	var completed atomic.Int64
	until := time.Now().Add(2 * measurementDuration)
	for index := range clientCount {
		group.Go(func() error { return runClient(index, until, &completed) })
	}
	time.Sleep(measurementDuration)
	warmupCount := completed.Load()
	time.Sleep(measurementDuration)
	rate := float64(completed.Load()-warmupCount) / measurementDuration.Seconds()
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
	return rate
}

func measurePollRate(b *testing.B, address string, tokens [][]byte) float64 {
	const perConnection = sessionCount / connectionCount
	return measureRate(b, connectionCount, func(index int, until time.Time, completed *atomic.Int64) error {
		return pollSessions(address, tokens[index*perConnection:][:perConnection], completed, until)
	})
}

func startBareServer(b *testing.B, c *cluster) (address string) {
	address, err := c.Ports.Reserve()
	require.NoError(b, err)
	server := exec.CommandContext(b.Context(), os.Args[0])
	server.Env = append(os.Environ(), oneCore, bareServerVariable+"="+address)
	if err := server.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = server.Wait() })
	return address
}

// readDecidedShare returns the share of the edge's steering requests that reached its core.
func readDecidedShare(b *testing.B, c *cluster) float64 {
	metrics, err := callEdge(c, pki.ReadOnly, http.MethodGet, pki.BuildBaseURL(c.findNode(edgeName).AdminAddress)+"/metrics", nil)
	require.NoError(b, err)
	counts := map[string]float64{}
	total := 0.0
	for _, match := range regexp.MustCompile(`steer_steering_requests_total\{outcome="(\w+)"\} (\S+)`).FindAllStringSubmatch(string(metrics), -1) {
		counts[match[1]], _ = strconv.ParseFloat(match[2], 64)
		total += counts[match[1]]
	}
	return counts["decided"] / total
}

func callEdge(c *cluster, credential pki.Credential, method, url string, body []byte) ([]byte, error) {
	client, err := pki.NewHTTPClient(c.SecretsDirectory, credential)
	if err != nil {
		return nil, err
	}
	request, _ := http.NewRequest(method, url, bytes.NewReader(body))
	request.Close = true
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// BenchmarkSteering compares a real edge process on one core with a net/http server that answers the same requests
// with 204. Run it with -benchtime 1x.
func BenchmarkSteering(b *testing.B) {
	c := startCluster(b, oneCore)
	c.startReporting(b)
	bareAddress := startBareServer(b, c)
	for b.Loop() {
		tokens := mintTokens(b, c)
		edgeRate := measurePollRate(b, c.findNode(edgeName).PublicAddress, tokens)
		bareRate := measurePollRate(b, bareAddress, tokens)
		b.ReportMetric(edgeRate, "requests/s")
		b.ReportMetric(bareRate, "bare-requests/s")
		b.ReportMetric(edgeRate/bareRate, "ratio")
		b.ReportMetric(readDecidedShare(b, c), "decided-share")
	}
}
