// Package gate decides, at a PoP, what each request of a player gets. It is the logic that the nginx sidecar and the
// Cloudflare Worker share, so it does all input and output through a Platform and imports no other part of steer.
//
// # A request
//
// Media URLs have the form /s/TOKEN/PATH. Gate.Serve takes each one through four steps:
//
//  1. The stream map says what PATH is, or else an HLS playlist of the channel does. Any other path is refused.
//  2. A session's first request, and its first after IdleTimeout, is an arrival. The gate gets the session's grant from
//     an edge unless it has one, and a self-run gate takes an admission token from the PoP's pop-agent. This is the only
//     step that waits for the control plane, so a player that plays on outlives it.
//  3. A request above the grant's ceiling gets the ceiling's rendition: under the requested URL if the stream permits
//     substitution, or else through a rewritten HLS playlist or a CMSD header.
//  4. The response waits until the session's token bucket has paid for it. The bucket is the hard bound; step 3 only
//     keeps an honest player from reaching it.
//
// # Grants
//
// A Grant is signed for one PoP, with the key of that PoP's provider. It reaches the gate in three ways:
//
//	edge --push stream--> gate      self-run gates; every cut, raise and renewal, by package pushstream
//	gate --request------> edge      once per RenewalInterval, unless renewals arrive another way
//	edge --cookie--> player --> gate    edge-compute gates
//
// Its steps are durations from the time of signing. The gate anchors that time on its own monotonic clock, no later
// than the send time of a request that the edge answered, so no wall clock can extend a grant.
//
// # Charges
//
//   - One byte range: The range is charged, and the ceiling applies as to a whole segment.
//   - Several ranges, or a malformed one: 416.
//   - A tab in Range or in a CORS header: 400 from nginx.
//   - If-Range: The whole file is charged. Responses have no ETag or Last-Modified, so players send none.
//   - A segment of unknown length, or below a quarter of its usual size: The usual size is charged, and corrected at a
//     later request. If the origin never states a length, the gate reads the file for that.
//   - A manifest of 1 KiB or more: It is compressed for a player that accepts gzip.
//
// Manifests and headers (640 bytes a response) come out of the session's bucket. If they exceed a sixteenth of the
// floor's rate, as with a DVR window, or if a request had to wait, the gate asks an edge to pay for their measured
// rate, for up to 40 s at a time. An edge without the ledger grants a first rate and renews it, but does not raise it.
// If no edge answers, or it lacks both the ledger and credit, that rate is metered as overhead, because an outage must
// not stall the lowest rung. Only an exhausted cap refuses it, which delays a lowest rendition that stays near its
// declared peak. To prevent that, raise encoding.peak_ratio: 1 s segments need about 13 kbit/s, and twice that with
// separate audio.
//
// # Failures
//
//   - A session's first request, or its first download after 15 s, finds no headroom: The request waits, because the
//     headroom is a promise, and gets 504 after 12 s. A long wait outlasts a stock player's retries, so start a new
//     session after a fatal error. An initialization segment needs no headroom.
//   - No edge answers: A session that plays on follows its grant down to the lowest rung, and keeps that. On nginx, new
//     sessions get the lowest rung of their token's channel, if the PoP is a standard one, or costs no more than their
//     first.
//   - The cohort has no fresh telemetry: The gate raises no ceiling, whichever edge renews the grant.
//   - Neither pop-agent answers: Sessions play on, and arrivals wait.
//   - The playback token expires: A session that plays on is renewed. Its edge tells its peers, so it can change its
//     gate after that edge is lost. A paused one can resume at its last gate for up to 30 minutes. Any other gets 403.
//   - The token is for another channel, or for a region that does not use the PoP: 403.
//   - A player fails over unasked: It gets the lowest rung until an edge renews its grant there. Its floor pays for any
//     standard PoP. At a costlier premium one, its request waits for the payment, which follows its next poll or
//     renewal, and needs fresh telemetry and a confirmed budget. If an override excludes that PoP and the player still
//     uses its own healthy one, the reply keeps it on the latter. If an nginx PoP advertises headroom_kbps, an
//     arrival's ceiling does not rise for 10 s.
//   - A token plays at two gates at once: An edge sees that in their renewals, and the second gate's player needs a seat
//     of its own. Without one, its downloads wait like arrivals, until there is one or the first player has left.
//   - A file grows between the Worker's HEAD and its download, beyond what was charged: 502. Let the packager rename
//     complete files, or use chunked transfer.
//   - A substitute has not been published: The request waits up to 2 s, and then gets the next higher rendition.
//   - A lower HLS rendition has ended, or lags with no new segment for 1.5 target durations: A rewritten playlist
//     continues with a lower rendition, or else the next higher. If its playlist is unreadable, that happens at once,
//     and listed segments keep their URLs unless the gate has restarted.
//   - One HLS encoder restarts, and its numbers or dates no longer match the others': The playlists of a playing
//     session take no more segments from it. The player can still select that rendition itself.
//   - A session returns with a grant whose ceiling has ended: It gets the lowest rung until an edge renews the grant.
//   - The bucket cannot pay within 30 s, or a session has 256 requests pending at the Worker: 429.
//   - steer gate restarts: nginx answers 502 meanwhile. Sessions continue from the --state file. If its disk is full,
//     the gate logs that and serves on.
//
// The gate's own refusals have the header Steer-Refusal. The nginx log marks them and its waits, so steer does not take
// them for a failing PoP. A request that times out on a hung gate or origin is an error. Its kbps is the rendition that
// was served.
//
// # Arrivals beside nginx
//
// nginx asks the gate about each request and sends the media itself. Only an arrival's first segment passes through the
// gate, which confirms the admission once the origin has answered, and repeats it until nginx has sent the segment. So
// a slow origin moves no arrival into a later window.
package gate
