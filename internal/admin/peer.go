package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	// peerTimeout bounds a call that one node answers by itself.
	peerTimeout      = 3 * time.Second
	maxResponseBytes = 64 << 20
	// forwardedHeader marks a request that a ledger has forwarded, so that it is never forwarded twice.
	forwardedHeader = "Steer-Forwarded"
)

// endpoint is one node's admin address.
type endpoint struct {
	node   config.Node
	client *http.Client
}

// call sends input, unless it is nil, and decodes the reply into output. A reply that is not a success gives a
// *huma.ErrorModel.
func (e endpoint) call(ctx context.Context, method, pathAndQuery string, input, output any) error {
	var body bytes.Buffer
	if input != nil {
		if err := json.NewEncoder(&body).Encode(input); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, pki.BuildBaseURL(e.node.AdminAddress)+pathAndQuery, &body)
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	reply, err := e.client.Do(request)
	if err != nil {
		return fmt.Errorf("%s: %w", e.node.Name, err)
	}
	defer reply.Body.Close()
	data, err := io.ReadAll(io.LimitReader(reply.Body, maxResponseBytes))
	if err != nil {
		return fmt.Errorf("%s: %w", e.node.Name, err)
	}
	if reply.StatusCode != http.StatusOK {
		return decodeProblem(reply.StatusCode, data)
	}
	return json.Unmarshal(data, output)
}

// decodeProblem accepts both the API's problem documents and the plain text with which a token is refused.
func decodeProblem(statusCode int, data []byte) error {
	problem := &huma.ErrorModel{Status: statusCode, Title: http.StatusText(statusCode)}
	if json.Unmarshal(data, problem) != nil {
		problem.Detail = strings.TrimSpace(string(data))
	}
	for _, detail := range problem.Errors {
		problem.Detail += fmt.Sprintf("; %s: %s", detail.Location, detail.Message)
	}
	return problem
}

// callAll calls every endpoint at once. Both results are parallel to endpoints.
func callAll[T any](ctx context.Context, endpoints []endpoint, method, pathAndQuery string, input any) ([]T, []error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	outputs := make([]T, len(endpoints))
	errs := make([]error, len(endpoints))
	var group sync.WaitGroup
	for index, target := range endpoints {
		group.Go(func() { errs[index] = target.call(ctx, method, pathAndQuery, input, &outputs[index]) })
	}
	group.Wait()
	return outputs, errs
}

// getFromAll is callAll for a query whose first answer may take timeout, after which the others have graceTimeout. The output of a
// failed call is the zero value.
func getFromAll[T any](ctx context.Context, endpoints []endpoint, pathAndQuery string, timeout, graceTimeout time.Duration) ([]T, []error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	outputs := make([]T, len(endpoints))
	errs := make([]error, len(endpoints))
	var group sync.WaitGroup
	for index, target := range endpoints {
		group.Go(func() {
			var output T
			if errs[index] = target.call(ctx, http.MethodGet, pathAndQuery, nil, &output); errs[index] == nil {
				outputs[index] = output
				time.AfterFunc(graceTimeout, cancel)
			}
		})
	}
	group.Wait()
	return outputs, errs
}

// listFailed returns the names of the endpoints whose call failed.
func listFailed(endpoints []endpoint, errs []error) []string {
	names := []string{}
	for index, err := range errs {
		if err != nil {
			names = append(names, endpoints[index].node.Name)
		}
	}
	return names
}

func (s *server) getTransport(node config.Node) *http.Transport {
	identity := pki.NewIdentity(node)
	transport, _ := s.transports.LoadOrStore(identity,
		&http.Transport{TLSClientConfig: s.host.Secrets.NewPeerClientConfig(identity), IdleConnTimeout: time.Minute})
	return transport.(*http.Transport)
}

// nodeAPITransport presents the node-api token. It reads the token for each request, so a rotation takes effect.
type nodeAPITransport struct {
	secrets *pki.Store
	next    http.RoundTripper
}

func (t nodeAPITransport) RoundTrip(request *http.Request) (*http.Response, error) {
	token, err := t.secrets.ReadToken(pki.NodeAPI)
	if err != nil {
		return nil, err
	}
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+token)
	return t.next.RoundTrip(request)
}

// callerTransport presents the token of the operation in whose context a request is made.
type callerTransport struct{ next http.RoundTripper }

func (t callerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	authorization, _ := request.Context().Value(authorizationKey{}).(string)
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", authorization)
	return t.next.RoundTrip(request)
}

// listEndpoints returns the endpoints of the nodes ids of t, for their /v1/node/ operations.
func (s *server) listEndpoints(t *topology.Topology, ids ...topology.NodeID) []endpoint {
	endpoints := make([]endpoint, len(ids))
	for index, id := range ids {
		endpoints[index] = s.newEndpoint(t.FindNode(id).Node)
	}
	return endpoints
}

func (s *server) newEndpoint(node config.Node) endpoint {
	var transport http.RoundTripper = nodeAPITransport{s.host.Secrets, s.getTransport(node)}
	if node.Role == config.RoleController {
		transport = callerTransport{s.getTransport(node)}
	}
	return endpoint{node, &http.Client{Transport: transport, CheckRedirect: refuseRedirect}}
}

func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// forwardToLeader is the middleware that passes a request to the ledger's leader, if that is another node.
func (s *server) forwardToLeader(ctx huma.Context, next func(huma.Context)) {
	request, writer := humago.Unwrap(ctx)
	var leader topology.NodeID
	s.host.Do(func(_ clock.Millis, n *node.Node) { leader = getLedger(n).FindLeader() })
	t := s.host.GetSettings().Topology
	if t.FindNode(leader) == nil || string(leader) == s.host.Self.Name || request.Header.Get(forwardedHeader) != "" {
		next(ctx)
		return
	}
	target := t.FindNode(leader).Node
	proxy := &httputil.ReverseProxy{
		Transport: s.getTransport(target),
		Rewrite: func(forwarded *httputil.ProxyRequest) {
			scheme, address, _ := strings.Cut(pki.BuildBaseURL(target.AdminAddress), "://")
			forwarded.SetURL(&url.URL{Scheme: scheme, Host: address})
			forwarded.Out.Header.Set(forwardedHeader, s.host.Self.Name)
			forwarded.Out.Header.Set(forwardedForHeader, request.RemoteAddr)
		},
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
			text := fmt.Sprintf("the leader, %s, did not answer (%v)", leader, err)
			if request.Method != http.MethodGet {
				text += "; " + unknownOutcome
			}
			http.Error(writer, text, http.StatusBadGateway)
		},
	}
	forwardContext, cancel := context.WithTimeout(request.Context(), acknowledgeDuration.Duration()+2*commitTimeout+2*peerTimeout)
	defer cancel()
	proxy.ServeHTTP(writer, request.WithContext(forwardContext))
}
