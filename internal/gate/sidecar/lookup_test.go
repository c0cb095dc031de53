package sidecar

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/pushstream"
)

// lookupEdges are edges of which the one at knowingHost has every session.
type lookupEdges struct {
	knowingHost  string
	requestCount atomic.Int64
}

func (e *lookupEdges) RoundTrip(request *http.Request) (*http.Response, error) {
	isKnown := request.URL.Host == e.knowingHost
	if request.URL.Path == gate.GrantPath {
		e.requestCount.Add(1)
		status := map[bool]int{true: http.StatusOK, false: http.StatusMisdirectedRequest}[isKnown]
		return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader("grant"))}, nil
	}
	gateEnd, edgeEnd := net.Pipe()
	go func() {
		fmt.Fprintln(edgeEnd, 0)
		for lines := bufio.NewScanner(edgeEnd); lines.Scan(); {
			if command, session, _ := pushstream.ParseCommand(lines.Bytes()); command == pushstream.Lookup && isKnown {
				fmt.Fprintf(edgeEnd, "%s\n", pushstream.AppendCommand(nil, pushstream.Query, session))
			}
		}
	}()
	return &http.Response{StatusCode: http.StatusSwitchingProtocols, Body: gateEnd}, nil
}

func TestFindingASessionTakesNoRequestToEachEdge(t *testing.T) {
	for knowingHost, expected := range map[string]error{"edge-57.invalid": nil, "none": gate.ErrMisdirected} {
		synctest.Test(t, func(t *testing.T) {
			edges := &lookupEdges{knowingHost: knowingHost}
			var baseURLs []string
			for index := range 58 {
				baseURLs = append(baseURLs, fmt.Sprintf("http://edge-%d.invalid", index))
			}
			s := &server{client: &http.Client{Transport: edges}, unknownLookups: make(chan struct{}, 1), edges: newNodes(baseURLs, slog.New(slog.DiscardHandler))}
			ctx, cancel := context.WithCancel(t.Context())
			var streams sync.WaitGroup
			defer streams.Wait()
			defer cancel()
			for _, edge := range s.edges {
				streams.Go(func() { s.receivePushes(ctx, edge) })
			}
			synctest.Wait()
			current := &session{id: 1}
			current.edge.Store(s.edges[0])
			_, err := platform{server: s, session: current, onHold: func() {}}.RequestGrant(ctx, "pop=a"+gate.IfKnown)
			if !errors.Is(err, expected) || edges.requestCount.Load() > 2 {
				t.Errorf("the error is %v after %d requests, expected %v after at most 2", err, edges.requestCount.Load(), expected)
			}
		})
	}
}
