package playlists

import (
	"time"

	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// variantInterval is the time from a request until the other variants of its stream are read. Those that are in use go first.
	variantInterval = 5 * time.Second
	// variantTimeout is the time for which one variant's sizes delay the next one's, so that a stream has few in the queue.
	variantTimeout = 10 * time.Second
)

// scheduleVariantReads keeps the playlists and sizes of all video variants of the requested stream at hand. A player may switch to one that
// has been unused at any time. Without its sizes, every edge would refuse it, and so would the standby.
func (r *rendering) scheduleVariantReads(mapPath string) {
	isScheduled := r.variantReads.open(r.playlist.Manifest)
	if r.playlist.Ladders[0][0].Playlist == "" || r.skipsVariantReads || isScheduled.Swap(true) {
		return
	}
	server, t, ladders, requestedAt, now := r.Server, r.topology, r.playlist.Ladders, r.startedAt, r.schedule.Now
	time.AfterFunc(variantInterval, func() {
		defer isScheduled.Store(false)
		for _, ladder := range ladders {
			for _, track := range ladder {
				variant := rendering{Server: server, topology: t, playlistKey: playlistKey{path: track.Playlist}, startedAt: time.Now()}
				variant.schedule.Now = now + clock.FromDuration(time.Since(requestedAt))
				variant.readVariant(mapPath)
			}
		}
	})
}

// ListUsedStreams returns GroupUpdates.UsedPlaylists.
func (s *Server) ListUsedStreams() []string { return s.usedStreams.listRecentKeys(refreshDuration) }

// scheduleUsedStreamReads lets a standby, which gets no requests while the edges work, replace them at once.
func (s *Server) scheduleUsedStreamReads() {
	for _, path := range s.ListUsedStreams() {
		r := rendering{Server: s, topology: s.getTopology(), startedAt: time.Now()}
		r.schedule.Now = clock.FromTime(r.startedAt)
		if playlist, mapPath, err := s.packager.findPlaylist(r.topology.Deployment.SharedPlaylists, path, r.getDeadline()); err == nil {
			s.packager.recordStreamMap(path, mapPath)
			r.playlist = playlist
			r.scheduleVariantReads(mapPath)
		}
	}
}

// readVariant ignores any failure, which a request for the variant reports.
func (r *rendering) readVariant(mapPath string) {
	var err error
	r.playlist, _, err = r.packager.searchStreamMaps(r.topology.Deployment.SharedPlaylists.Origin, []string{mapPath}, r.path, r.getDeadline())
	if err != nil {
		return
	}
	content, err := r.readRequestedPlaylist()
	if err != nil || !r.needsSizes() {
		return
	}
	d := content.openDocument(r.playlist.Stream, r.path)
	playlist, err := d.getMediaPlaylist()
	if err != nil || d.isLowLatency {
		return
	}
	if window, err := r.dateSegments(playlist); err == nil {
		_, sizeReads := r.startSizeReads(window)
		waitForAll(sizeReads, r.startedAt.Add(variantTimeout))
	}
}
