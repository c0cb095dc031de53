package httpapi

import (
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/signing"
)

// appendGroup appends the session's ceiling group to its token. A module keeps to its own ceiling, so it has none, and gets
// the packager's playlists.
func (s *Server) appendGroup(token []byte, state *playback.State) []byte {
	current := s.options.GetSettings()
	t := current.Topology
	if state.Kind == player.Module || !t.Regions[state.Cohort.Region()].HasSharedPlaylists || !current.IsSteered(state.Session) {
		return token
	}
	return append(append(token, signing.FieldSeparator), group.Assign(t, state.Cohort, state.Session).Format(t)...)
}
