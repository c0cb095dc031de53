# The browser module and the testbed

## Problem

The first module left paths to each player's own content steering, and reported only in the player's polls. It needed 4 to 12 s to
leave a throttled PoP, and aborted no download. After one error hls.js banned a PoP for 5 minutes, and dash.js ended playback when
the PoP of its MPD stopped. The simulator assumed none of this.

## Decision

The module owns the routing. It reads the pathways' URL prefixes from the manifest, answers the player's steering request locally, and
carries out each request through the player's own loader, as often as needed. The player believes that it never leaves its first pathway.

Options that were rejected on reading the players' source, and not built:

| Option | Why not |
|---|---|
| Keep native steering, and lift bans with clones or spare pathways | It needs a different method for each player, and none of them restarts the request in flight. |
| One `fetch` downloader for all players | It would bypass a page's own loaders, `xhrSetup` and scheme plugins. |
| Register a Shaka plugin for `http` and `https` | That is global, and needs the `shaka` namespace, which the documented call does not pass. A private scheme needs neither. |
| Resume a partly played response at a byte offset | A gate may serve another rendition under the same URL. Aborting makes the player request it again. |
| Fail over unasked when no edge answers | It would break the headroom promise. The cost is a stall while the PoP and all edges are down. |

The thresholds for lateness, abandonment and slow playback come from an earlier simulation study. They were not tuned on real players, and
the gain of each by itself was not measured on them.

## What failed on real players

| Symptom | Cause | Change |
|---|---|---|
| dash.js never requested an abandoned segment again | It ignores an abort during a switch or a seek | Abort first, restart its scheduler, and switch afterwards |
| dash.js stalled for good after a long wait | It seeks to the start of the live window, which then moves on | Seek to the live position |
| The same after a 45 s outage, though the new MPD had the segment | `fallbackToSegmentTimeline` took the stale MPD for a clock error | Turn it off while an MPD is overdue |
| Shaka fetched one segment at two rungs, in a loop | The limit rose before Shaka had the replacement, so it switched and discarded it | Raise it later, and only to the measured rate. Shaka's stalls with the module in the unsteered testbed fell from 81 s to 0, together with a shorter retry delay. |
| Shaka fell to the lowest rung on a healthy low-latency stream | Its estimate includes the wait for the encoder | Subtract the gaps that end at a chunk's start |
| Shaka played above its ceiling for 30 s | Probably its ban on a variant that drops frames, on a busy machine | Turn the ban off on the lowest variant |
| Low-latency dash.js stalled at its start | It spent the first bucket on a high rung, and the floor's refill never caught up | Reserve tokens for a buffer under 4 s |
| A low-latency player stayed on the lowest rung after a move | Only late downloads gave the edge a rate | The edge forgets that rate once the player keeps up |
| After eight alternating outages, players stayed on the dead PoP for up to 90 s | By reading: the failover backoff had grown, and the restored PoP still counted as failing, with no buffer left for a probe | Refused requests limit the backoff, and a failover may try a failing PoP if none works |
| Stalled HLS players were never moved | They retried only playlists, so the module took them for idle | A player that waits for data is not idle |
| hls.js stayed on 1080p25 after its ceiling rose | The limit had put it on a higher index than it had chosen | Consider only lower indexes |

With this module and the earlier controller, leaving took 2.2 to 2.8 s after a hang, 6 to 9 s after resets, and in one run 45 s after
throttling. Moving on the first late report or error gave the figures in [docs/players.md](../docs/players.md). Throttling is the
slowest case, because the module abandons the first request at 0.5 s, and the edge moves only when the replacement is late too.

Two faults were in the measurement. Chromium's clock runs on for about 3 s when only the video has run out, so a playhead outside the buffer now
counts as stalled. And ffmpeg's playlist for the top rung was always a segment behind the others.

## The testbed

All PoPs share one private network namespace, and `htb` shapes its loopback device by source port. A namespace for each PoP would shape the same
bytes, but the cluster would then need routable addresses and TLS. The faults were fixed before the first run.

All runs of the finished module are below, in order. Other work kept the 32 cores busy throughout.

| Policy | Load average at the end | Stalled, ppm | kbit/s | Note |
|---|---|---|---|---|
| `static` | About 140 | 14,707 | 2,147 | |
| `mpc` | 180 | 1,104 | 1,142 | Unshaped requests took up to 0.6 s in the browser, and steer cut the ceilings before any fault |
| `static` | 91 | 15,541 | 2,496 | |
| `mpc` | 178 | 413,908 | 620 | The browser tests ran beside it. Unshaped requests took up to 4.6 s. |
| `static` | 37 | 13,354 | 2,582 | |
| `mpc` | 39 | 3,437 | 2,480 | |
| `mpc` | 29 | 1,958 | 2,205 | |
| `mpc` | 91 | 16,402 | 2,191 | video.js stalled for 116 s; the cause was not traced |

Three pairs of runs during development, with other player settings and the faults above, gave 33,109 against 3,001 ppm, 49,971 against 23,247 (dash.js
never restarted), and 22,021 against 8,792 (at a load average of 160). The goal, a fifth of the stalls at no lower bitrate, is not met.

### Corrections to the simulator

- It let every player fail over after one timeout. hls.js and Shaka do. dash.js requests no MPD after a failed one, and needs a new session.
  video.js tries each rendition's playlist on the hung PoP, and never leaves: that is three quarters of the stalled time without steer.
  `no_failover_share` models it, and raised the predicted stalls without steer from 1,263 to 7,129 ppm. The `field` preset does not set it, so headline
  comparisons use a baseline that is better than these real players.
- Its module returned to the full ceiling one segment after an abandonment. It now follows the measured rate, as the real one does.

### Differences that remain

- The simulator has no playlists or MPDs, and so no restarts of dash.js or Shaka.
- Its players compare their estimate with the nominal bitrate. Real ones use `BANDWIDTH`, which is the peak here.
- Its module keeps no reserve of tokens for a low buffer.
- A real gate can hold a stock player that has failed over for longer than its timeout. Shaka then fails, and the page starts a new session.

# The testbed on quiet cores

## Faults of the testbed

- **The 40 s outage lasted 60 s.** It set the link to 1 kbit/s, and one packet put the `htb` class in debt. All runs above have that fault, which
  was a part of the gap to the simulator: without steer, 17,800 ppm before the fix and 11,200 to 14,000 after.
- The events fell on other segment sizes in each run. The scenario now starts 30 s into the stream; that figure was chosen before any run with it.
- Hiding the video and turning off the network inspector cut the load from 4.2 cores without steer to 3.5 with it. Two runs on contended cores gave
  139,600 and 4,400 ppm with steer: when the browser is starved, every PoP looks as if it were failing.

## Causes of the stalls with steer

| Cause | Stalled | Change |
|---|---|---|
| The edge remembered that a player had failed over from a PoP, took it for banned, and kept the dead PoP first | 157 s for six video.js players in ten alternating outages | A failover may go to a banned PoP as its last choice: 0 s, by itself |
| video.js keeps a once-excluded variant selectable on a pathway that it has left. Directed there later, it stops its audio loader. | 66 s for one player | The page clears the exclusions at each steering reply, in both arms. No server-side fix was found. |
| A stock player left a full link after one timeout, and a gate with no headroom held it until the next | 2 to 12 s for each of up to five players a run | Such gates are left out of its list |
| That left one pathway. Shaka Player keeps the locations that it had when it parsed an MPD, and with only one it ignores later steering replies for the MPD. | Without end, and with no fatal error, once that PoP died: 2 of 30 players in one of three runs of the headroom test | Such gates are left out only for a request with `_HLS_pathway`. The testbed runs predate this. |
| A session joined at one edge, and the other moved it at its first poll | hls.js never started, which ended one run | No planned move for 6 s after any edge's directive |
| dash.js requests no MPD after a failed one, so the page starts a new session | 1.2 to 2.4 s each | None. It is most of what remains. |

The runs with steer between these changes, in order, as ppm and kbit/s: 1,145 and 2,339; 2,270 and 2,494; 7,998 and 2,494; 2,187 and 2,566; 564 and 2,527;
2,249 and 2,595; 2,313 and 2,558; 750 and 2,500; 812 and 2,493; 311 and 2,563. The capacity estimate changed during them too. The final three are in
[tools/testbed](../tools/testbed/README.md).

## Where the bitrate goes

In four runs, steer served 410 to 510 kbit/s less than the top rung:

| Part | kbit/s |
|---|---|
| Ceilings in the first 16 s on a PoP, where `headroom_kbps` holds an arrival at its first rung | 170 to 190 |
| Later ceilings of stock players, whose target is lower | 105 to 150 |
| Later ceilings of module players | 30 to 95 |
| The players' own choices | 70 to 95 |
| The gate's bucket and first second | 10 to 30 |

The PoP that returns at 160 s is still nearly empty at 200 s. Its last offer of no headroom blocks 11 s, the probe takes 4 s, and the planner's cost for a
recovered PoP then exceeds the gain of a move. Not tried: counting an arrival at a higher bitrate than its first ceiling, and a shorter recovery cost.

# The module without an edge

An unasked failover was rejected above for the sake of headroom. A self-run gate counts such an arrival itself, so the edge now lists those pathways that cost
no more, and the module takes them at the floor. With both edges killed, four players left a hung origin in 2.0 to 3.3 s, with no stall. The first rule
also left a PoP that was merely slow, which in the simulator cut the bitrate of a two-minute outage to 0.47; it now needs 2 s without a byte, or failures.

The socket's timeout was 12 s, and a ceiling lasts 10 s. An edge renews with at least 3 s left, so the module now gives up with 2 s left. It opens a new
socket before it polls, because a pooled connection may lead to the same edge. A balancer that gives it the same paused edge still costs a rung.

# A late start

The session API's token covers an arrival for 1 s, but a page can start its player after a pre-roll. Modules that started together at a PoP without a gate
reached 1.4 to 1.5 times its headroom. A module now starts idle, so its first segment is a resumption, and the same runs reached 0.80.
Shaka Player's HLS parser reads whole segments before playback, which at first bypassed this. They now wait too, but the token bucket does not count them.

The cost is a round trip before the first segment, and a second token unless the first still covers the arrival or a self-run gate admits it. Not tried:
a session API that spends no token for a module, which would save that token but admit manifest requests without a limit.
