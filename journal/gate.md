# The gate

## Problem

Tokens and allowances bind only the moves and ceilings that an edge issues. Real players fail over unasked, and hls.js and
ExoPlayer have no way to hear of a ceiling. The CDN has to enforce both, but a segment URL carries only a static token.

## First designs

| Design | Outcome |
|---|---|
| One check at the pop-agent, which asks the edges for the ceiling | Rejected on paper. It puts every viewer of a PoP through one process every few seconds, and that process's death stops playback. |
| Push ceilings from edges to pop-agents | Rejected on paper, for the same load. |
| Throttle segments above the ceiling | Rejected for normal use. The player refills its buffer between throttled segments, so it can cost nearly twice its ceiling, and it reports a sick path. |
| Two checks: the ceiling at the edge, admission at the pop-agent | Chosen. The pop-agent sees only arrivals, and nginx's cache is the set of admitted sessions, so a restart of the agent loses nothing. |

nginx allows one `auth_request` per location. `try_files` to a named location runs the access phase again.

## Bugs that real players found

1. **An edge's death stalled hls.js for 1.7 s, and left it on a low rung for good.** The sibling refused every rung. It should
   have learned the directive from `If-None-Match`, but nginx stores the `ETag` only of a 200 or 206, and the check answered
   204. With 200, and with "retry" in place of 403 for a session that has not polled this edge, three rounds of kills caused no
   failed request for any of eight players. hls.js also never returns to a level that failed once, unless `errorPenaltyExpireMs`
   is set.
2. **Shaka Player was refused although it obeys CMSD.** The first version enforced a lower ceiling as soon as the player echoed
   it, after 2 s; Shaka needs 2 to 3 s. The earlier directive now counts until it expires. To keep that safe, the HTTP layer
   withholds the echo from the wallet while the gate still serves the higher rung.
3. **With every edge dead, dash.js and Shaka stopped.** I had assumed that `stale-if-error` would end when the player's own schedule
   does. The cached directive is up to 8 s older than the player's, and a rung that the player has not requested has no cache
   entry at all. After one 403, dash.js retries the same segment for ever. Extending the stale period would spend money that no
   directive covers. nginx now sends such segments at the lowest rung's rate, and the module drops to that rung after two missed
   polls: no stall in any of the four players.
4. **A failed steering request made Shaka leave a healthy PoP.** It bans each pathway whose host name occurs anywhere in a failed
   URL, and the module's CMCD named its path. The module percent-encodes the dots.
5. **A drained PoP kept one player for 49 s.** Sessions left by a random draw of 20% per report. Each now has a turn within 10 s.
6. **Shaka Player without the module was still refused now and then.** The 2 to 3 s of bug 2 were chance: it applies a CMSD ceiling only when it
   selects a variant, every 8 to 10 s by default, and the earlier directive can end 8 s after the new one. The dating of tokens, which had just
   changed, was the wrong suspect. Serving it longer would spend money that no directive covers, so the documented configuration now has
   `switchInterval: 2`. Eight players, six lowered ceilings each:

   | `switchInterval` | Last request above the ceiling, after the order | Refused |
   |---|---|---|
   | 8 s | Up to 10.8 s | 8 of 48; each then stepped down |
   | 2 s | Up to 5.5 s | 0 of 48 |

## Headroom

With 30 players, an origin that advertises 5, and the other origin stopped, three runs admitted the 30 sessions over 85, 80 and
63 s, and refused 140, 93 and 81 requests. With the admission check removed from nginx, all had arrived 19 s after the stop, and
the test failed.

The pop-agent first remembered a session for 30 s, longer than nginx's 15 s, so a session that left and returned in between was
not counted. Review found this, not a test. It now remembers one for 10 s.

# Deciding at the PoP

## Problem

The two checks above enforced a ceiling with errors. ExoPlayer answers a 403 or 503 by excluding the PoP for 5 minutes. Tests on real
processes also found that a path outside the bitrate map passed at any bitrate, that a fallback PoP which cost 1% more refused even the
lowest rung, that a client without content steering was cut off after 16 s, and that an expiring token ended playback. The gate bounded
requests and not bytes, and it cost the edges a request per session every 2 s.

## Where the logic runs

| Design | Outcome |
|---|---|
| njs inside nginx, and the same JavaScript on an edge platform | Rejected on paper. Debian's njs 0.7.9 has no shared dictionary or timer, so it can keep neither a bucket nor a push stream. |
| A Go proxy for all bytes | Rejected on paper. It counts exactly, but copies a PoP's whole traffic once more. |
| A Go sidecar that names the file, by `X-Accel-Redirect` | Chosen. It learns sizes by `HEAD`, which all viewers of a segment share. In three runs, p50 rose from 104-115 to 200-220 µs, and p99 from 323-346 to 598-814. |
| The same package as WebAssembly in a Cloudflare Worker | Chosen, since `workerd` runs it in tests and a Durable Object gives a session one bucket. It has 1.3 MB compressed, without `net/http`. |

The gate has its own bucket, and not `player.TokenBucket`, because that needs the topology and cannot be saved. A seeded test holds the two equal.

The playback token does not carry the grant. It would need a MAC for each provider, and would be stale after 10 s. A join's push usually
reaches a self-run gate before the player does, and otherwise one request fetches it. A provider's key is derived from its token, so there
is no new secret to distribute.

Substitution is off by default. Apple's decoder is reported not to follow parameter sets that change only in band, and no such device was at hand.

## What went wrong

1. **A new bucket starved stock players.** It holds the floor's capacity, and refills at 1.2 times the ceiling. Without substitution, each
   2 s segment of the top rung waited 1.8 s, so hls.js gained 0.2 s of buffer per segment, Shaka Player stalled for 3.4 s, and video.js abandoned
   a request and stayed on the lowest rung for 10 s. A full bucket at arrival would fix it, but nobody has paid for that after an unasked failover.
   Playlists and CMSD now name a rendition of half the rate while the bucket is low. hls.js and GStreamer reach the top rung after 4 s. Shaka Player
   with HLS still stalled 1.4 to 2.4 s at the start, in all five runs: it fetches four segments before the first that it keeps.
2. **Passive players got no pushes.** A log line without CMCD was no measurement, so the edge decided only at each renewal, 7 to 24 s after an order. With
   the logged `kbps` as the bitrate, it takes 0.3 to 3.4 s.
3. **A push postponed the renewal that kept pushes coming.** The gate first skipped its renewal after any push that extended the ceiling. But an edge uses
   a session's log lines only for 45 s after a renewal. Worse, two edges' views of one grant differ by the clock allowance, which looked like an
   extension, and a 20 s token then expired before its first renewal. A grant now says whether the player renewed it, and a playing session outlives its token.
4. **Logging a refusal as status 0 did not hide it**, because the edge reads 0 as "no response". The line has its own member for it.
5. **A pattern from a playlist with one segment kept the segment's number.** `steer manifest` now needs two.
6. **dash.js stayed on its first rung, and ignored CMSD, in two runs.** An exception in its log and its cache threshold were wrong suspects. By its source,
   it takes no throughput sample from a response that arrives in one piece, as on a quiet loopback. The demo's origin now pauses halfway.
7. **ffmpeg never took a raise with substitution.** It picks its variant by the picture size that it probes, and the probe had been substituted. It needs `-map`.

## Results

The first segment at the new ceiling, counted from the edge's directive, in the last run:

| Player | Cut, substitution | Raise, substitution | Cut, playlist or CMSD | Raise, playlist or CMSD |
|---|---|---|---|---|
| hls.js | 1 | 2 | 1 | 2 |
| dash.js | 1 | 1 | 2 | 4 |
| Shaka Player, HLS | 1 | 2 | 1 | 2 |
| Shaka Player, DASH | 1 | 2 | 2 | 1 |
| video.js | 1 | 1 | 1 | 5 |
| ffmpeg | 1 | 1 | 1 | 1 |
| GStreamer | 1 | 1 | 1 | 1 |

With CMSD enabled beside substitution, dash.js and Shaka Player each once needed 3 for a raise, since they had stepped down by themselves; the test and
the manual now turn it off there. video.js once needed 5: it had just moved, and the gate held every arrival at its ceiling for 10 s, for the sake of
`headroom_kbps`. It now does so only at a PoP that advertises that limit.

Spare pathways were tried once: each player's origin was stopped and restored, and the other one forbidden 8 s later. All five browser players
returned within 10 s, which is the spread of a drain. hls.js, with its default ban, and Shaka Player with DASH ended on the spare name.

## One token at several gates

Each gate has a bucket, so a token that is used at several PoPs at once got the floor's rate from each, with one floor reserved.

| Option | Result |
|---|---|
| Reserve a floor for each gate of the region | Multiplies the money that admission needs. |
| Serve nothing on a PoP that the edge has not paid for | A failover would wait for an edge, and stall while none answers. |
| Refuse the second gate once it is detected | Cuts off viewers who share a link. |
| Give the second gate a tab of its own, with its own grant and floor | Chosen. It takes one or two renewals of 30 s to tell this from a failover. |

A message by which a module says that it leaves was considered and not built. Its grant stays valid at every gate and every other edge until it expires, and a page that
is reloaded uses the same token again. Releasing the floor early would thus need a revocation that reaches all of them, also during a partition.

# What real players did at the gate

## One rung low for good

A stock player stayed at the middle rung in 3 runs of 8. The pushed grants showed that the ceiling was low, and not the player's own choice. The
capacity estimate and the usual rate were wrong suspects. The planner stopped the gated target at 1,600 kbit/s for a top rung of 1,500, and the
hysteresis divided that by 1.102. After any dip, sessions with a dither above 0.94 never returned. That is 6% of sessions, or 35% of runs with
seven players, and 1 of 16 with one. A rung that the target reaches now applies without hysteresis.

## Other findings

| Symptom | Cause | Change |
|---|---|---|
| Shaka Player with HLS failed on a healthy PoP | It gets initialization segments from the first declared pathway, whose gate held them as an arrival | They need only a verified token |
| It alternated between the lowest and the top rung | The same responses carried that PoP's ceiling, the floor, as CMSD | Only media segments carry CMSD |
| Requests waited 0.3 to 1.4 s after an arrival, and the edge took the path for slow | One large segment emptied the new bucket | With substitution, the first second gets the lowest rendition. It costs about 15 kbit/s on the testbed. |
| dash.js took a raise by way of the middle rung | The first guess was the gate's advice for a low bucket, and changing that to a recent wait did not end it. Its `switchHistoryRule` avoids a rung that it has just left. | The manual turns that rule off |
| Shaka Player with DASH needed four segments for a raise | A `switchInterval` of one segment skips a turn now and then | The manual advises 0.5 s |
| 197 connections and 3 replies for 200 requests to a slow node, in virtual time | One timeout covered the wait for a pooled connection and the reply | Two timeouts: 1 connection, and all replies that the node can give |

Without substitution, the test now permits three segments in place of five. Before those two settings it failed 2 runs of 8, and with them none of 15.
About 4% of the changes needed the third segment. Two are out of reach. An HLS player has up to two segments listed and not fetched, and their URLs cannot change. Listing
fewer would keep it from refilling its buffer. CMSD arrives with one segment, and Shaka Player acts on it up to 2 s later.

The gate and `player.TokenBucket` now share `internal/base/tokenbucket`, which has neither the topology nor a clock.

## Measurements before the HEAD requests

These are from loopback on a busy 32-thread Xeon virtual machine (1e18366, 86cc924, 73807ff), before the gate sent a `HEAD` for each request. After `npm --prefix web ci`, run them with
`go test -tags browser ./internal/gate/platformtest ./internal/lab/demo -run '^$' -bench 'Latency|Delay|Worker'`; the tests of those packages log the rest.

| | nginx | Worker |
|---|---|---|
| Time for a segment | 0.1 ms more at the median and 0.2 to 0.5 ms more at p99, with 10,000 sessions | 2.2 ms in all |
| From an edge's cut to the gate | 50 ms at p99, which is the edge's tick; in force about 20 ms later | The next poll with a cookie; otherwise up to 30 s and a segment, or `player.directive_hold` for a module |
| Grant requests per playing session | None if the player polls; otherwise one per 30 s | None with a cookie; otherwise one per 30 s, and for a module one per 4 to 10 s |
| A greedy client's bytes, as a share of its grant | 0.98 to 1.00 | 1.00 |

An arrival adds an admission request on nginx, and up to one request per edge to find the session.

Of Cloudflare's limits, the Worker uses 1.3 of 3 MB compressed, 3 of 50 subrequests, and with 300 sessions 8 of 128 MB (899c99a). Its CPU time was not measured, and an isolate's first request starts the module, so use the paid plan.
