package api_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/steer/internal/edge/httpapi/cdnlog/logtest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

// BenchmarkCDNLog posts lines of each format, with the CMCD of hls.js, to a real edge process on one core. They are
// of a declared PoP, so all count as spend, and the timely ones also for steering. Writing a line costs more than reading it,
// so each round's batches are built before it is timed.
func BenchmarkCDNLog(b *testing.B) {
	const (
		lineCount   = 10_000
		batchCount  = 32
		roundCount  = 8
		senderCount = 3
	)
	const members = `bl=6000,br=3032,cid="match-1",d=2000,dl=6000,mtp=61900,nor="s2-7.m4s",ot=v,rtp=7700,sf=h,` +
		`sid="6e2fb550-c457-41e9-bb97-0800200c9a66",st=l`
	c := startDeclaredCluster(b, oneCore)
	tokens := mintTokens(b, c)
	secret, err := pki.ReadToken(c.SecretsDirectory, pki.LogStream)
	require.NoError(b, err)
	buildBatch := func(format string, delay time.Duration) logtest.Delivery {
		entries := make([]logtest.Entry, lineCount)
		now := time.Now().Add(-delay)
		for index := range entries {
			entries[index] = logtest.Entry{At: now.Add(-rand.N(time.Second)), Pop: popName, Host: popHost, Token: string(tokens[rand.IntN(len(tokens))]),
				Path: "/live/segment-2-123.m4s", CMCD: members, Status: http.StatusOK, ByteCount: rand.IntN(1_500_000), RequestID: rand.Int()}
		}
		slices.SortFunc(entries, func(a, b logtest.Entry) int { return a.At.Compare(b.At) })
		return logtest.BuildDelivery(format, secret, entries)
	}
	postBatch := func(batch logtest.Delivery, delay time.Duration) error {
		reply, err := batch.Post(http.DefaultClient, pki.BuildBaseURL(c.findNode(edgeName).PublicAddress))
		var result struct{ Accepted, Stale int }
		if err != nil || json.Unmarshal(reply, &result) != nil || delay == 0 && result.Accepted != lineCount || delay > 0 && result.Stale != lineCount {
			return fmt.Errorf("result %s and error %w, expected %d counted lines", reply, err, lineCount)
		}
		return nil
	}
	measureEdgeCPU := func() float64 { return c.readProcessStatistics(b, edgeName).CPUTime() }
	runRound := func(b *testing.B, format string, delay time.Duration) (elapsedSeconds, cpuSeconds float64) {
		var builders sync.WaitGroup
		batches := make([]logtest.Delivery, batchCount)
		for index := range batches {
			builders.Go(func() { batches[index] = buildBatch(format, delay) })
		}
		builders.Wait()
		var senders errgroup.Group
		senders.SetLimit(senderCount)
		startedAt := time.Now()
		startSeconds := measureEdgeCPU()
		for _, batch := range batches {
			senders.Go(func() error { return postBatch(batch, delay) })
		}
		require.NoError(b, senders.Wait())
		return time.Since(startedAt).Seconds(), measureEdgeCPU() - startSeconds
	}
	// The first round opens the sessions.
	runRound(b, logtest.Formats[0], 0)
	for index := range 2 * len(logtest.Formats) {
		format := logtest.Formats[index/2]
		delay := time.Duration(index%2) * time.Minute
		b.Run(fmt.Sprintf("%s/delay=%v", format, delay), func(b *testing.B) {
			var totalCount, totalSeconds, totalCPUSeconds float64
			for b.Loop() {
				for range roundCount {
					elapsedSeconds, cpuSeconds := runRound(b, format, delay)
					totalCount += batchCount * lineCount
					totalSeconds += elapsedSeconds
					totalCPUSeconds += cpuSeconds
				}
			}
			b.ReportMetric(totalCount/totalSeconds, "records/s")
			b.ReportMetric(totalCount/totalCPUSeconds, "records/cpu-s")
		})
	}
}
