// Package admin is the HTTP API for operators, and its client.
//
// Every node serves health, readiness and metrics. Each ledger also serves the whole deployment's status, the
// dashboard and all changes, for which it calls the /v1/node/ operations of other nodes with the node-api token.
package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"kiwara.example/steer/internal/admin/metrics"
	"kiwara.example/steer/internal/admin/minutes"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/host"
	"kiwara.example/steer/internal/runtime/node"
)

// server handles the requests to one node's admin address.
type server struct {
	host *host.Host
	// view is the newest result of the monitor, on a ledger.
	view    atomic.Pointer[view]
	history statusHistory
	// recorder sends finishedMinutes, which minutes keeps.
	recorder        minutes.Recorder
	finishedMinutes chan minutes.Minute
	minutes         *minutes.Store
	// isCopyingRecords is set during a ledger's first attempt to copy its peers' minutes and history.
	isCopyingRecords atomic.Bool
	// transports holds an *http.Transport for each pki.Identity that the node has called.
	transports sync.Map
	// changeMutex makes concurrent changes follow one another.
	changeMutex sync.Mutex
}

// module is what one role adds to a node's admin address. start is optional.
type module struct {
	registerOperations func(router)
	start              func(context.Context, *server)
}

var modules = map[config.Role]module{
	config.RoleEdge:       {registerOperations: registerEdgeOperations},
	config.RolePopAgent:   {registerOperations: registerEdgeContactOperations},
	config.RoleController: {registerOperations: registerControllerOperations},
	config.RoleLedger:     {registerOperations: registerLedgerOperations, start: startLedger},
}

// Mount adds the operator's endpoints and metrics to h. On a ledger it monitors the deployment until ctx is done.
func Mount(ctx context.Context, h *host.Host) {
	s := &server{host: h}
	s.registerOperations(humago.New(h.Admin, newAPIConfig()), h.Self.Role)
	// HAProxy's health checks use OPTIONS unless they name a method.
	for _, path := range []string{pathHealth, pathReadiness} {
		h.Admin.HandleFunc("OPTIONS "+path, func(writer http.ResponseWriter, request *http.Request) {
			request = request.Clone(request.Context())
			request.Method = http.MethodGet
			h.Admin.ServeHTTP(writer, request)
		})
	}
	h.Registry.MustRegister(metrics.NewNodeCollector(h.Do), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	h.Admin.Handle("GET /metrics", h.Secrets.RequireToken(promhttp.HandlerFor(h.Registry, promhttp.HandlerOpts{}), readAccess...))
	if start := modules[h.Self.Role].start; start != nil {
		start(ctx, s)
	}
}

func newAPIConfig() huma.Config {
	configuration := huma.DefaultConfig("steer admin API", "1")
	configuration.OpenAPIPath = ""
	configuration.DocsPath = ""
	configuration.SchemasPath = ""
	configuration.CreateHooks = nil
	format := huma.Format{Marshal: huma.DefaultJSONFormat.Marshal, Unmarshal: unmarshalBounded}
	configuration.Formats = map[string]huma.Format{"application/json": format, "json": format}
	configuration.Transformers = append(configuration.Transformers, abbreviateProblem)
	configuration.RejectUnknownQueryParameters = true
	configuration.Components.SecuritySchemes = map[string]*huma.SecurityScheme{}
	for _, credential := range slices.Concat(readAccess, nodeAccess) {
		configuration.Components.SecuritySchemes[string(credential)] = &huma.SecurityScheme{
			Type: "http", Scheme: "bearer", Description: fmt.Sprintf("The content of tokens/%s in the secrets directory.", credential),
		}
	}
	return configuration
}

// registerOperations adds the operations of every node, and those of nodeRole.
func (s *server) registerOperations(api huma.API, nodeRole config.Role) {
	r := router{server: s, api: api}
	register(r, route{http.MethodGet, pathHealth, "getHealth", "Check that the node's core runs"}, s.getHealth)
	register(r, route{http.MethodGet, pathReadiness, "getReadiness", "Check that the node can do its job"}, s.getReadiness)
	if module, found := modules[nodeRole]; found {
		module.registerOperations(r)
	}
}

// Health names the node that answered.
type Health struct {
	Node topology.NodeID `json:"node"`
}

func (s *server) getHealth(context.Context, *struct{}) (Health, error) {
	s.host.Do(func(clock.Millis, *node.Node) {})
	return Health{topology.NodeID(s.host.Self.Name)}, nil
}

func (s *server) getReadiness(context.Context, *struct{}) (Health, error) {
	var current *message.NodeStatus
	s.host.Do(func(_ clock.Millis, n *node.Node) { current = n.GetStatus() })
	switch {
	case s.host.IsStopping():
		return Health{}, huma.Error503ServiceUnavailable("not ready: it is stopping")
	case current == nil:
		return Health{}, huma.Error503ServiceUnavailable("not ready: it is starting")
	case current.UnreadyReason != "":
		return Health{}, huma.Error503ServiceUnavailable("not ready: " + current.UnreadyReason)
	case s.isCopyingRecords.Load():
		return Health{}, huma.Error503ServiceUnavailable("not ready: it is copying the other ledgers' minutes and incidents")
	default:
		return Health{topology.NodeID(s.host.Self.Name)}, nil
	}
}
