package httpapi

import (
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/player"
)

// appendRenewedSignatures appends the member X-SIGNATURES if the module player of p needs new signatures, and notes them in target.
// A stock player cannot change its URLs, so it keeps those of its join.
func (s *Server) appendRenewedSignatures(body []byte, target *reloadTarget, p *polling.Poll) []byte {
	signer := s.getCatalog().signer
	if p.State.Kind != player.Module || signer == nil || !signer.NeedsRenewal(p.RepliedAt, target.coverage) {
		return body
	}
	// An anonymous session has a valid state too, but only the backend may give a viewer access to the media.
	if admitted, isValid := s.tokens.Verify([]byte(target.token)); !isValid || admitted.Session != p.State.Session || admitted.Channel != p.State.Channel {
		return body
	}
	body, target.coverage = signer.AppendSignatures(append(body, `,"X-SIGNATURES":"`...), p.RepliedAt, p.State.Session, int(p.State.Channel))
	return append(body, '"')
}
