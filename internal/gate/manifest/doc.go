// Package manifest reads a packager's multivariant playlist or MPD. It returns the stream's renditions, and writes the
// steered manifest and the gate's stream map from them.
//
// # Input
//
//   - An absolute URL whose path exists below the media root: It moves to the pathways. For HLS segments the gate does
//     that, so they need a gate at every PoP. Keys keep their URLs.
//   - An ad period, segment or subtitle file on another CDN: It passes through, and is not steered, limited or charged.
//     An HLS variant there is left out.
//   - Stitched HLS ads, interstitials, and names that are not numbered: The gate finds them in the playlists, with no
//     new stream map.
//   - EXT-X-DEFINE: The command and the gate insert the values. QUERYPARAM is left to the player.
//   - EXT-X-GAP: Under a ceiling, the gate fills a gap from another rendition.
//   - Redundant variants: equal codecs, resolution and frame rate, and a BANDWIDTH within 2%: Each encoder has its own
//     ladder, so one can fail.
//   - Another steering server: It is replaced, with its pathways.
//   - SegmentTemplate, a numbered SegmentList, SegmentBase or a single file: All are served.
//   - A media playlist that is missing: It stays listed.
//
// If the names of a playlist and its segments have the present minute, the command waits for the next one to see
// whether that number changes.
package manifest
