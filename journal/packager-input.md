# Accepting what packagers write

**Problem.** `steer manifest` refused a whole manifest for one part that it did not understand, and `--watch` then froze a live MPD at each ad period on another CDN.
The gate served only the patterns that were inferred at publication, so a later ad break or interstitial got 404. Eleven cases from public reports all failed.

## Files that no pattern foresees

| Option | Result |
|---|---|
| `--watch` adds them to the stream map | Not built for HLS. A gate reads its map every 2 s and the Worker has a copy, while a player requests a segment as soon as it is listed. |
| A session remembers what its playlists listed | Not built. A module changes its gate without a reload, and a restart loses an asset that is loaded once. |
| **The gate scans the channel's playlists for an unknown path** | Chosen. It needs no state that must survive, and serves hashed names and rotating keys too, so three refusals went. |

A stream is scanned at most five times a second, and all sessions share the result: 1,000 concurrent requests for unknown paths read each playlist at most twice.
The first version asked an edge for a new session's channel, which let any unknown path cause a request to the control plane. It now scans the one nearest stream.
The second read the playlists in sequence, so one hung origin would have delayed every ad by 30 s.

With substitution a player always requests the top rendition, so it would have stalled in each stitched break. The gate splices those segments instead.

## Whose URL is it?

An absolute URL is the stream's own if its path exists below the media root. Matching any suffix of the path was rejected: an ad server's
`creative/v400/init.mp4` would have been taken for the content's. A PoP that pulls from an origin has the origin's paths, so no option maps one to the other.

## Partial ladders

The lowest rung paid for every codec, so one UHD rendition in HEVC made it 15 Mbit/s. Taking the lowest rendition of any codec would leave a television that decodes only AVC
without video. The floor therefore follows the most common codec, and covers the others up to 1.5 times that. The ratio is about one step of a ladder, and was not tuned.

## Redundant variants

In one ladder, the gate took a ceiling's segments from whichever encoder came last. Each now has its own. An unreadable lower playlist gave 502, in an event playlist for good;
the gate now keeps its last version for the listed segments, and takes the new ones from another rendition.

## Plain players

ffmpeg opens every variant of every pathway, and replaces no variable. No tag hides a pathway from it. Pathway cloning would, but needs a steering reply and changes only hosts.
So each manifest has a plain form beside it.

## Trials

The sample manifests of Shaka Packager, livesim2, ExoPlayer, MediaTailor's guide and two parser libraries went through `steer channel` and `steer manifest`. Many are fragments or have no video.

| | Accepted of 335 |
|---|---|
| c799ea53 | 122 |
| Now | 239 |

For each accepted MPD, a separate resolver confirmed that the stream map has every URL on a pathway. The trial found that Shaka Packager declares another bandwidth in each period.

ffmpeg 5.1 also packaged 11 streams and played the lowest plain manifest of each through nginx and the gate, with no failed request: MPEG-TS, fragmented MP4, one file, absolute URLs,
AES-128, a moved segment and variables in HLS; a timeline, a list, one file and an absolute `BaseURL` in DASH. It skips one segment of its own `SegmentList`, without steer too.
