# The gate

## Problem

Tokens and allowances bind only the moves and ceilings that an edge issues. Real players fail over unasked, and hls.js and
ExoPlayer have no way to hear of a ceiling. The CDN has to enforce both, but a segment URL carries only a static token.

## Designs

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
