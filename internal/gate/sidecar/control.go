package sidecar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/gate"
)

const (
	controlTimeout = 1500 * time.Millisecond
	maxReplyBytes  = 4 << 10
	// maxSearchedEdges is the most edges that are asked for a session in turn, which is then faster than a lookup that finds none.
	maxSearchedEdges = 2
)

var errNoAnswer = errors.New("no node granted the request")

// node is an edge or a pop-agent. Its name is resolved for each new connection.
type node struct {
	baseURL string
	logger  *slog.Logger
	// client is nil, or replaces the server's.
	client *http.Client
	// isFailing puts the node last in the order of attempts.
	isFailing atomic.Bool
}

func newNodes(baseURLs []string, logger *slog.Logger) (nodes []*node) {
	for _, baseURL := range baseURLs {
		nodes = append(nodes, &node{baseURL: strings.TrimSuffix(baseURL, "/"), logger: logger.With("node", baseURL)})
	}
	return nodes
}

func (s *server) newPoolEdge(baseURL string) *node {
	edge := newNodes([]string{baseURL}, s.options.Logger)[0]
	edge.client = s.options.Pools.Client
	return edge
}

// recordResult logs when the node starts or stops failing.
func (n *node) recordResult(err error) {
	wasFailing := n.isFailing.Swap(err != nil)
	if err != nil && !wasFailing {
		n.logger.Warn("a control plane node is failing", "error", err)
	} else if err == nil && wasFailing {
		n.logger.Info("a control plane node has recovered")
	}
}

// sortAttempts puts preferred first and the failing nodes last.
func sortAttempts(nodes []*node, preferred *node) []*node {
	var ranks [3][]*node
	for _, candidate := range nodes {
		rank := 1
		if candidate.isFailing.Load() {
			rank = 2
		} else if candidate == preferred {
			rank = 0
		}
		ranks[rank] = append(ranks[rank], candidate)
	}
	return slices.Concat(ranks[:]...)
}

// callNode returns the status 0 unless target answers with one of expectedStatuses.
//
// Canceling a request that was sent closes its connection, and the next request then costs the node a handshake. So the
// wait for a pooled connection and the wait for the reply each have their own controlTimeout, and a player that gives up
// cancels neither.
func (s *server) callNode(ctx context.Context, target *node, uri string, expectedStatuses ...int) (status int, body string) {
	if ctx.Err() != nil {
		return 0, ""
	}
	callContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	timer := time.AfterFunc(controlTimeout, cancel)
	defer timer.Stop()
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { timer.Reset(controlTimeout) }}
	response, err := s.openReply(httptrace.WithClientTrace(callContext, trace), target, uri, expectedStatuses...)
	var content []byte
	if err == nil {
		defer response.Body.Close()
		content, err = io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	}
	target.recordResult(err)
	if err != nil {
		return 0, ""
	}
	return response.StatusCode, strings.TrimSpace(string(content))
}

// openReply returns errors without the query of uri, which has the playback token.
func (s *server) openReply(ctx context.Context, target *node, uri string, expectedStatuses ...int) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.baseURL+uri, nil)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	response, err := cmp.Or(target.client, s.client).Do(request)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	if !slices.Contains(expectedStatuses, response.StatusCode) {
		defer response.Body.Close()
		problem, _ := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
		return nil, fmt.Errorf("status %d: %s", response.StatusCode, problem)
	}
	return response, nil
}

// RequestGrant asks the edges that answer in turn, and then all failing ones at once, so that these cost one timeout.
func (p platform) RequestGrant(ctx context.Context, query string) (signedGrant string, err error) {
	// A renewal in the background has a context that never ends, and holds no request.
	if ctx.Done() != nil {
		p.onHold()
	}
	edges := append(p.server.poolEdges.List(), p.server.edges...)
	rand.Shuffle(len(edges), func(i, j int) { edges[i], edges[j] = edges[j], edges[i] })
	edges = sortAttempts(edges, p.session.edge.Load())
	err = errNoAnswer
	needsLookup := strings.Contains(query, gate.IfKnown)
	for len(edges) > 0 {
		count := 1
		if edges[0].isFailing.Load() {
			count = len(edges)
		}
		switch reply := p.askEdges(ctx, edges[:count], query); reply.status {
		case http.StatusOK:
			p.session.edge.Store(reply.edge)
			return reply.body, nil
		case http.StatusForbidden:
			return "", gate.ErrInvalidToken
		case http.StatusMisdirectedRequest:
			err = gate.ErrMisdirected
		}
		asked := edges[0]
		edges = sortAttempts(edges[count:], nil)
		if needsLookup {
			needsLookup = false
			if candidates := p.selectCandidateEdges(ctx, edges, asked); len(candidates) < len(edges) {
				// The others would answer 421.
				edges, err = candidates, gate.ErrMisdirected
			}
		}
	}
	return "", err
}

// selectCandidateEdges returns those of edges that may have the session, by one lookup in place of a request to each.
func (p platform) selectCandidateEdges(ctx context.Context, edges []*node, asked *node) []*node {
	candidates := slices.DeleteFunc(slices.Clone(edges), p.server.subscriber.AnswersLookups)
	if len(edges)-len(candidates) <= maxSearchedEdges {
		return edges
	}
	if found, isFound := p.server.subscriber.FindEdge(ctx, p.session.id, asked); isFound {
		return slices.Insert(candidates, 0, found)
	}
	return candidates
}

type edgeReply struct {
	edge   *node
	status int
	body   string
}

// askEdges returns the first final reply of edges, or else a 421 if one gave that.
func (p platform) askEdges(ctx context.Context, edges []*node, query string) (best edgeReply) {
	switch {
	case p.session.HasGrant():
	case edges[0].isFailing.Load():
		// No arrival queues for edges that are unlikely to answer.
		select {
		case p.server.failingLookups <- struct{}{}:
			defer func() { <-p.server.failingLookups }()
		default:
			return best
		}
	default:
		select {
		case p.server.unknownLookups <- struct{}{}:
			defer func() { <-p.server.unknownLookups }()
		case <-ctx.Done():
			return best
		}
	}
	replies := make(chan edgeReply, len(edges))
	for _, edge := range edges {
		go func() {
			status, body := p.server.callNode(ctx, edge, gate.GrantPath+"?"+query, http.StatusOK, http.StatusForbidden, http.StatusMisdirectedRequest)
			replies <- edgeReply{edge, status, body}
		}()
	}
	for range edges {
		if reply := <-replies; reply.status == http.StatusMisdirectedRequest {
			best = reply
		} else if reply.status != 0 {
			return reply
		}
	}
	return best
}

// RequestAdmission implements gate.Platform.
func (p platform) RequestAdmission(ctx context.Context, query string) (hasBitrateLimit bool, err error) {
	p.onHold()
	if p.server.arrivals.hasUncounted() {
		return false, errUncountedArrival
	}
	return p.server.askAgents(ctx, query)
}

// askAgents asks each pop-agent in turn for an admission, because either may have the headroom.
func (s *server) askAgents(ctx context.Context, query string) (hasBitrateLimit bool, err error) {
	for _, agent := range sortAttempts(s.agents, nil) {
		status, _ := s.callNode(ctx, agent, gate.AdmissionPath+"?"+query,
			http.StatusOK, http.StatusNoContent, http.StatusForbidden, http.StatusTooManyRequests)
		switch status {
		case http.StatusOK, http.StatusNoContent:
			return status == http.StatusOK, nil
		case http.StatusForbidden:
			return false, gate.ErrInvalidToken
		}
	}
	return false, errNoAnswer
}
