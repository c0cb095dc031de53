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

## Money

The figures are from a match of 20 minutes with 2,500 viewers, half of them passive, an outage and a brownout, on one to three seeds. `static` has about 3,700 ppm and a QoE of 2.04.

| Ceilings follow | Result |
|---|---|
| The pacer's price, with whole manifests | The ledger reserves the peak of the groups' spend until the window's end, and the pacer fills the cap. 40% of the joiners waited. Without telemetry there is no price at all. |
| The same, with short manifests | 1,940 ppm, QoE 2.07 |
| A multiple of `viewer_rate` | The held peak kept that rate low for minutes after a cut: QoE 1.74. Without the peak, QoE 2.08, but under half the cap 13 to 31% of the joiners waited, in part because the scenario starts with most of its audience. |
| **The ceiling at which the predicted mean spend is 0.92 of `viewer_rate`** | With an audience that grows from a fifth: 1,100 to 1,300 ppm and QoE 2.05, and under half the cap 320 to 460 ppm and 1.55 to 1.60, against 1,490 and 1.52. Under 1% wait. |

An audience of passive players that appears at once is counted at its tops until the late meter shows the cut. Under half the cap, joiners then waited during the first 90 s.

## Capacity

The goal was a tenth of the stalls of `static` at its QoE. It was missed: the match has a fifth, and 30 generated events 0.36 of them, at a QoE that is 0.03 lower. Four of the 30 reach a tenth.
All that was tried lies on one curve, where fewer stalls cost QoE:

| Change from a capacity ratio of 0.5, with 1,110 ppm and QoE 2.08 | Stalls, ppm | QoE |
|---|---|---|
| Ratio 0.4 | 670 | 2.02 |
| Raises every 8 s in place of 4 | 900 | 2.06 |
| `other_stall_cost` 4 | 920 | 2.06 |
| `capacity_prior` 0.6, for the unseen passive load | 850 | 2.06 |
| The planner counts group members as uncontrollable | 1,460 | 2.09 |

Two more changes were measured against their own baselines. A cut by 30% at the first queueing delay gave a third fewer stalls for 0.07 of QoE. Paths that are valued by the group's actual ceiling gained nothing.

The planner sees a silent loss of capacity after 6 s, and by then players are behind the live edge, where URLs are already listed. In the three generated events that were inspected, thousands of ppm are spread over the whole run, with
buffers of 3 s or very uneven segments. Not tried: listing an oversized segment at a lower rung, which needs its size at the edge, and groups by ISP.

## Whole events at c176a51c

These are simulations at commit c176a51c, of two-hour events with 2,500 viewers and `conditions.shared_playlists`. The generated ones are from `steer generate --whole-event --count 30`. Stalls are geometric means. No bill exceeded 99% of the cap.

| Scenarios | Stalls, ppm: `mpc` / `static` | QoE: `mpc` / `static` |
|---|---|---|
| `match.yaml`, seeds 1 to 3 | 638 / 3,213 | 2.15 / 2.18 |
| 10 generated, without a gate | 843 / 1,628 | 2.22 / 2.34 |
| 10 with one gated provider | 435 / 959 | 2.45 / 2.44 |
| 10 with gates at all | 254 / 1,279 | 2.13 / 2.09 |

One event without a gate stalled more than `static`, 7,197 against 3,117 ppm. A group's ceiling does not help a viewer whose own connection is too slow, and a player that is short of buffer
gets a cut up to 6 s later than the others. With only passive players and late logs, steer assumes that all play their ceiling, and leaves a third to a half of the cap unspent.
