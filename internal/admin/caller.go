package admin

import (
	"context"
	"net/http"
	"net/netip"

	"kiwara.example/steer/internal/admin/status"
)

// forwardedForHeader has the address of the client on whose behalf a ledger calls another node.
const forwardedForHeader = "Steer-Forwarded-For"

type callerKey struct{}

// authorizationKey is the context key of the caller's Authorization header.
type authorizationKey struct{}

// identifyCaller describes the sender of an authenticated request. Any sender can claim to forward, so the address of
// the connection is always included.
func (s *server) identifyCaller(request *http.Request) status.Caller {
	caller := status.Caller{Credential: s.host.Secrets.IdentifyToken(request), SourceAddress: request.RemoteAddr}
	if client, err := netip.ParseAddrPort(request.Header.Get(forwardedForHeader)); err == nil && client.Addr().Zone() == "" {
		caller.SourceAddress = client.String() + " via " + request.RemoteAddr
	}
	return caller
}

// getCaller returns the caller of an operation that requires a token.
func getCaller(ctx context.Context) status.Caller { return ctx.Value(callerKey{}).(status.Caller) }
