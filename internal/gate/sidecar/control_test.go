package sidecar

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func answerSlowly(connection net.Conn) {
	reader := bufio.NewReader(connection)
	for {
		if _, err := http.ReadRequest(reader); err != nil {
			return
		}
		time.Sleep(controlTimeout / 3)
		_, _ = io.WriteString(connection, "HTTP/1.1 204 No Content\r\n\r\n")
	}
}

func TestOverloadedNodeKeepsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount, replyCount atomic.Int64
		var callers, servers sync.WaitGroup
		dial := func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			clientEnd, serverEnd := net.Pipe()
			servers.Go(func() { answerSlowly(serverEnd) })
			return clientEnd, nil
		}
		s := &server{client: &http.Client{Transport: &http.Transport{DialContext: dial, MaxConnsPerHost: 1}}}
		target := newNodes([]string{"http://edge.invalid"}, slog.New(slog.DiscardHandler))[0]
		for range 200 {
			callers.Go(func() {
				playerContext, cancel := context.WithTimeout(t.Context(), controlTimeout)
				defer cancel()
				if status, _ := s.callNode(playerContext, target, "/", http.StatusNoContent); status != 0 {
					replyCount.Add(1)
				}
			})
			time.Sleep(103 * time.Millisecond)
		}
		callers.Wait()
		s.client.CloseIdleConnections()
		servers.Wait()
		if dialCount.Load() != 1 || replyCount.Load() < 40 {
			t.Errorf("%d connections and %d replies, expected 1 and the 40 that the node can give", dialCount.Load(), replyCount.Load())
		}
	})
}
