package httpapi

import (
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/signing"
)

// joinsGroup reports whether a new session gets a ceiling group. A module keeps to its own ceiling, so it has none, and gets
// the packager's playlists.
func (s *Server) joinsGroup(state *playback.State) bool {
	current := s.options.GetSettings()
	return state.Kind != player.Module && current.Topology.Regions[state.Cohort.Region()].HasSharedPlaylists && current.IsSteered(state.Session)
}

// appendGroup appends the session's ceiling group to its token, if it has one.
func (s *Server) appendGroup(token []byte, state *playback.State) []byte {
	if state.LacksGroup {
		return token
	}
	t := s.options.GetSettings().Topology
	return append(append(token, signing.FieldSeparator), group.Assign(t, state.Cohort, state.Session).Format(t)...)
}
