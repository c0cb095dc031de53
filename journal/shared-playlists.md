# Shared playlists

Without a gate, steer could not lower the bitrate of a playing television. A prototype had shown that a CDN can cache one playlist for a whole group of viewers, and that
real players follow it. A playlist for each session was rejected there, at 37 cores per million viewers.

## What a decision is tied to

| Option | Result |
|---|---|
| A media sequence number, as in the prototype | The shard would need each playlist's numbering from the edges, through restarts of the packager. Not built. |
| **The segment's `EXT-X-PROGRAM-DATE-TIME`** | A playlist depends only on the packager's text and the shard's log. It needs dates, which Apple requires of live playlists anyway. |
| What each edge has listed, as at the gate | Two edges disagree. The gate's `Listing` is still used, for the encoders' faults. |

A group for each cohort would have reused the leases whole, but 8,000 cohorts are too many cache entries. The groups of a shard and PoP share one decision, and each has its own dither.

## The lead

The first version gave decisions a lead of 1.25 s, so that the next record always arrived in time. HLS players followed after up to 7.4 s. Two seconds of that were the test's packager: ffmpeg's DASH muxer lists
its last video stream one segment late. With the HLS muxer, and a lead of 0.5 s, they follow within 4.5 s. An edge now holds a new segment back until the record that covers it has come, which is at most 0.5 s.

The prototype answered 503 at that point, so each change of leader went to the fallback. Here the edge waits for up to 2.5 s, and then holds the ceiling.

## The second origin

| Option | Result |
|---|---|
| Static playlists for each rung | They need a process that writes them, and CDN code that remembers the rung. Listed URLs change, and in the prototype hls.js then took 11 s or more to return. |
| The same, with the rendition in the query | hls.js ignores that change, but HLS still forbids it, and each CDN must map a query to a signed path. Not built. |
| Static files for each group and PoP | Thousands of files every 2 s |
| **A standby process with the edges' decisions** | It lists the same URLs, and a CDN needs only origin failover. The packager's own playlists are the third origin. |

Two faults were found by running it:

- **A decision that nobody got.** A leader issues for 1.25 s after the last edge has died. The test set a limit in that time. The standby listed seven segments under the old ceiling, and the returning edges
  listed them under the new. Edges now acknowledge their sequence, and the leader cancels what none has had for 2.5 s. An edge that applies a decision and dies within the 0.2 s before its heartbeat still defeats that.
- **nginx passed a refused signature on.** `error_page 403 = @standby` also catches the 403 of `secure_link` and `auth_request`, so a playlist needed no signature. The origins now have their own location.

With hung edges and `fail_timeout=3s`, nginx spent most of its time trying them, and DASH players got a new segment only every 6 s. It is now 10 s, which costs nothing, since the standby follows any edge that answers.
