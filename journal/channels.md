# Channels

## The problem

A deployment had one ladder of at most 16 rungs, and a player's limit was the midpoint between two rungs. With 256 kbit/s of surround audio, the
ladder 300, 550, 900 has the variants 556, 806 and 1,156. The lowest limit, 425, was then below every variant, and a report of 556 counted as 550.

## Decisions

**One ladder for all codecs.** A ladder for each codec needs the session's codec, which no standard player reports. A ceiling is a bitrate, so the
union of the renditions serves all. The plain union is wrong at the bottom: with HEVC at 300 and H.264 at 310, the floor would starve every H.264 player.
The lowest rung is therefore the highest of the codecs' lowest renditions. The cost is that "one rung lower" can be a small step.

**Reported bitrates are looked up, not divided at midpoints.** Adding the audio to the midpoints fixes HLS and breaks DASH, whose players report the video
alone: 550 then falls below the first midpoint, 681. The table now has each rendition's mean, its peak, and its `BANDWIDTH` with each audio group.

**`steer channel` prints an entry.** A `manifest:` key in the deployment file was rejected. Every node parses every settings version, and none has the
media root, so a moved file would stop nodes from starting.

**The report interval stays deployment-wide.** Telemetry windows, overload control and admission all use it. Nothing in a stream needs its own.

**Device classes can be added.** Cohort indices on the wire depend on their number. A fixed stride of 16 would have quadrupled the tables for four
classes. Events and summaries carry the number instead, and a node drops those of another.

**One static manifest for each rung.** Writing the test for CDNs without a gate showed two missing parts: nothing limited a manifest to `manifest_kbps`, on
which the cap relies, and nothing replaced the token in it. A manifest server in the edge would have put steer on the path of every start. Static files and
HLS's `QUERYPARAM` variables need no server. DASH has no equivalent for the token in a path.

## What failed

- `max_kbps` in `limitRung` alone did not hold during a freeze: a newly adopted session kept its higher rung. It is now applied with the overrides.
- `steer channel` gave 1 kbit/s of audio for real ffmpeg output, because the parser measured the last segment, a short remainder. It now measures a full one.
- To detect a clock that was set back, two old timestamps with the same delay first sufficed. A backlog that is resent twice matches that by chance, as
  the existing property test showed. It takes three in a row, at least a second apart.
- One run of the real-process test counted 47 of 48 viewers. Its players polled between downloads, and the gate holds some downloads for 4 s after a move, which is
  long enough for an edge to stop counting a session. They now poll concurrently, as real players do, and four runs passed.

## Measurements

Processor time per report in one edge's core, with 4 million sessions, alternating, on a shared machine under heavy load. It includes the benchmark's players.

| Channels | ns per report | Bytes per session |
|---|---|---|
| 1 | 1,392; 1,502; 1,378 | 231.5 |
| 200, Zipf | 1,445; 1,441; 1,428 | 231.5 |

On real processes, with 48 standard players on three channels, the outage of a declared CDN hit 13 viewers and delayed no segment by more than 4.1 s (two runs). The
channels' estimated spend was 0.999 of the bill. The bill was only 0.27 of the cap: the manifests averaged 580 kbit/s where the cap paid for 1,600. The window
was 80 s, the viewers joined in bursts, and a manifest is never raised. Which of these matters most was not measured.

## The cost in all roles

The first benchmark ran one edge's core, which says nothing of the other roles or of the messages between them. `BenchmarkChannels` in `api` replaces it: 15 real
processes, 8,000 cohorts, 140 declared PoPs, and 2 million relayed reports a second. One run each, on a machine that other work kept busy:

| Processor time per report, and resident memory | 1 channel | 200 channels |
|---|---|---|
| Edges | 1,705 ns, 1,685 MB | 1,925 ns, 1,684 MB |
| Aggregators | 160 ns, 592 MB | 191 ns, 569 MB |
| Controllers | 134 ns, 397 MB | 154 ns, 377 MB |
| Ledgers and pop-agents | 98 ns, 322 MB | 106 ns, 327 MB |

Aggregators know no channel and rose by as much as the edges, so most of the difference is the machine's load.
Two more pairs of runs gave 1.05 and 1.00 times the processor time, and 0.84 and 1.11 times the memory.

## What 200 channels cost

A channel adds no cohort and no lease, so only edges do work for it. `go test ./api -run '^$' -bench Channels -benchtime 2x` relays the reports of 4 million
viewers to a cluster of real processes. In three runs on a shared Intel Xeon virtual machine, 200 channels with a Zipf audience took 1.00 to 1.13 times the processor
time of one channel, summed over all roles, and 0.84 to 1.11 times the memory.
