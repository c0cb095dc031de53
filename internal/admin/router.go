package admin

import (
	"context"
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"kiwara.example/steer/internal/runtime/pki"
)

// The credentials that an operation accepts. None means that it is open.
var (
	readAccess  = []pki.Credential{pki.ReadOnly, pki.Admin}
	nodeAccess  = []pki.Credential{pki.NodeAPI}
	writeAccess = []pki.Credential{pki.Admin}
)

// route describes one operation.
type route struct{ method, path, id, summary string }

// router registers operations that share their credentials and middlewares.
type router struct {
	*server
	api         huma.API
	credentials []pki.Credential
	middlewares huma.Middlewares
}

// withAccess returns a router whose operations require one of credentials.
func (r router) withAccess(credentials []pki.Credential) router {
	r.credentials = credentials
	r.middlewares = append(slices.Clip(r.middlewares), r.requireToken(credentials))
	return r
}

// withLeaderForwarding returns a router whose operations a ledger forwards to its leader.
func (r router) withLeaderForwarding() router {
	r.middlewares = append(slices.Clip(r.middlewares), r.forwardToLeader)
	return r
}

// response has a JSON body.
type response[T any] struct{ Body T }

func register[In, Out any](r router, operation route, handle func(context.Context, *In) (Out, error)) {
	registerRaw(r, operation, func(ctx context.Context, input *In) (*response[Out], error) {
		body, err := handle(ctx, input)
		return &response[Out]{body}, err
	})
}

func registerRaw[In, Out any](r router, operation route, handle func(context.Context, *In) (*Out, error)) {
	described := huma.Operation{
		Method: operation.method, Path: operation.path, OperationID: operation.id, Summary: operation.summary,
		MaxBodyBytes: maxBodyBytes, Middlewares: r.middlewares,
	}
	for _, credential := range r.credentials {
		described.Security = append(described.Security, map[string][]string{string(credential): {}})
	}
	huma.Register(r.api, described, handle)
}

func (s *server) requireToken(credentials []pki.Credential) func(huma.Context, func(huma.Context)) {
	return func(ctx huma.Context, next func(huma.Context)) {
		request, writer := humago.Unwrap(ctx)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		serve := func(http.ResponseWriter, *http.Request) {
			identified := huma.WithValue(ctx, callerKey{}, s.identifyCaller(request))
			next(huma.WithValue(identified, authorizationKey{}, request.Header.Get("Authorization")))
		}
		s.host.Secrets.RequireToken(http.HandlerFunc(serve), credentials...).ServeHTTP(writer, request)
	}
}
