package edge

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/player"
)

// checkEcho reports whether the echo of report may date its measurement. The echo of a fast clock would make an old
// measurement look fresh. The caller has not yet updated s.reportedAt.
func (s *session) checkEcho(now clock.Millis, report *player.Report) bool {
	if report.HeldIssuedAt > now+clock.MaxSkew {
		s.futureEcho, s.hasFutureEcho = uint32(report.HeldIssuedAt), true
	}
	if s.hasFutureEcho && uint32(report.HeldIssuedAt) == s.futureEcho {
		return false
	}
	// An echo from a fast clock may already be in the past when this edge first sees it.
	isOwnEcho := s.createdAt <= report.HeldIssuedAt && report.HeldIssuedAt <= s.reportedAt
	return isOwnEcho || report.ElapsedMs >= 0
}
