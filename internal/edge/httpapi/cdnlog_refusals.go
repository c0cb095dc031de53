package httpapi

import (
	"net/http"
	"sync/atomic"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi/cdnlog"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/signing"
)

// servedMemory is how long a served token shows that its PoP accepts the other tokens of the same signing keys.
const servedMemory = 30 * clock.Second

// servedTokens tells a PoP that refuses all sessions, or all of the present signing keys, from one that refuses single viewers.
// It is safe for concurrent use.
type servedTokens struct {
	// keysChangedAt is 0, or the time at which the edge took new signing keys.
	keysChangedAt clock.Millis
	// pops is indexed by topology.PopID.
	pops []servedTimes
}

// servedTimes has the time of a PoP's newest successful request with a token from before keysChangedAt, and with a later one.
type servedTimes struct{ earlier, later atomic.Int64 }

func (s *servedTokens) getServedAt(pop topology.PopID, token *playback.State) *atomic.Int64 {
	if token.IssuedAt < s.keysChangedAt {
		return &s.pops[pop].earlier
	}
	return &s.pops[pop].later
}

// judgeRequest records a request with a valid token at a PoP without a gate. It reports whether the PoP has refused it for no
// reason of the viewer's, as it does if it lacks a signing key.
func (s *servedTokens) judgeRequest(pop topology.PopID, token *playback.State, request *cdnlog.Request) (isFalseRefusal bool) {
	servedAt := s.getServedAt(pop, token)
	silence := request.At - clock.Millis(servedAt.Load())
	switch request.Status {
	case http.StatusOK, http.StatusPartialContent:
		if silence >= clock.Second {
			servedAt.Store(int64(request.At))
		}
	case http.StatusUnauthorized, http.StatusForbidden:
		_, coverage := signing.ParseToken(request.Token)
		return silence > servedMemory && (coverage.ExpiresAt == 0 || request.At < coverage.ExpiresAt)
	}
	return false
}
