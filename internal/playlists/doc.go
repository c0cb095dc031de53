// Package playlists serves the playlists of ceiling groups to CDNs. It reads the packager's playlists and stream maps over HTTP,
// and rewrites them as the gate does. Package group has the protocol.
//
// A CDN asks three origins in turn:
//
//	an edge       Server, with the decisions of the edge's shards      503 without them
//	the standby   Server, with the decisions that an edge last gave it  standby.go
//	the packager  its own playlists, under no ceiling                   also after a 404 of the others
//
// # Reading
//
// A download outlives the request that starts it, and a file in use is read each second. A request waits at most 0.7 s in
// all, and otherwise uses the last good version of the last 4 s (files.go). So a slow or briefly failing packager makes no
// CDN pass on to the packager's own playlist. All video variants of a stream in use are read (variants.go). Every cache is keyed by the deployment, the stream maps and the listed segments.
//
// # Rendering
//
// What follows from one version of a file is computed once: its parsed form and dates (content.go), and its segments' records and
// sizes (segments.go, sizes.go). A request selects a rung for each segment, and copies the text of each block of 64 segments that
// another group has had from the same renditions. So nothing of the size of a playlist is kept for a group. capacity.go bounds the
// processors and the memory of the replies. journal/playlist-rendering.md has the measurements.
//
// # Ceilings
//
//   - An HLS segment of over 1.15 times the requested rendition's mean size is listed from a lower rendition. Each edge
//     reads the sizes once, by HEAD requests to the packager, and refuses a playlist until it has them. A size that
//     three requests cannot read, although the packager serves the playlist, lowers nothing, so that URL can differ between edges. The standby does the same, and reads
//     the streams that its edges serve in advance.
//
// A decision applies to the HLS segments that are published from 0.5 s after it, and at once to a whole MPD. So every
// edge lists the same URLs, for a DVR window of up to 4 hours or 4,096 decisions.
package playlists
