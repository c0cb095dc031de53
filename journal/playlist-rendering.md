# Rendering shared playlists with a DVR window

An edge's share of 4 million viewers is 320 playlist requests a second. Each parsed, aligned and formatted its whole window, so two cores were full from 1 h on. The goal was half a core at 4 h.

All times are from a machine whose load average was 40 to 250. Equal runs differed by up to 15%. The edge had two cores, and 200 players.

## The limit

A 4 h playlist of 2 s segments has 0.7 MB, so 320 replies are 1.8 Gbit/s.

| For one reply | ms | Cores |
|---|---|---|
| A request for six segments, with the edge's other work | 0.44 | 0.14 |
| Writing to a loopback socket, by the profile | 0.19 to 0.33 | 0.06 to 0.11 |
| One copy, at best | 0.01 | under 0.01 |
| **The limit without TLS** | | **0.20 to 0.25** |
| AES-GCM, at best | 0.11 | 0.04 |
| gzip at level 1, to 46 kB, at best | 0.84 | 0.27 |

Compression costs more than the write that it saves, so an edge does not compress. Compressing each shared block once would be cheap, but the CDNs' caches would then need both encodings. It was not built.

## Results

`shared_playlist_dvr.py` with 7,200 segments, alternately: 5a9f0395 took 2.02, 1.92 and 1.97 cores, and failed 81, 95 and 83% of the requests. 5444715d took 0.39, 0.41 and 0.39, and failed 2, 2 and 4%, all while it read 50,400 sizes at its start.
At d242347f, the standby took 0.37, and an edge with 100 stream maps 0.40.

One run each, after a warm-up, with ffmpeg's dates and a quarter of the segments oversized:

| Input | Reply | 8df19cb2: cores, failures | Now: cores, with no failure |
|---|---|---|---|
| 6 segments | 1 kB | 0.21, none | 0.14 |
| 15 min | 48 kB | 1.40, none | 0.20 |
| 1 h | 191 kB | 1.94, 69% | 0.24 |
| 4 h (efbbbe62, two runs) | 769 kB | | 0.47, 0.40 |
| 4 h with a key for each segment (efbbbe62) | 1.2 MB | | 0.53 |
| EVENT of 8 h | 1.5 MB | | 0.63 |
| MPD with 7,200 `S` elements | 231 kB | 2.08, 95% | 0.17 |
| The same for each of 8 representations (f55df77f) | 1.8 MB | | 0.49 |

`scenarios/bench/shared-playlists.yaml` has 288 requests a second over TLS, real decisions and 12,000 viewers. 5a9f0395 cannot read a stream map with mean sizes, so the comparison had none: its edge took 2.70 cores and 1,137 MiB,
and served 5 of 11,213 playlists. The new one took 0.57 cores and 283 MiB, and served all. With sizes it took 0.58 and 0.63. An edge that refused every playlist took 0.32 to 0.36 in that scenario.

## Each change

| Change | Gain at 4 h |
|---|---|
| Parse, date and align once for each version; splice by rung, and copy no segment | From over 2 cores to 0.51 |
| One string for each segment, and one byte for its rung | None measurable (0.52, 0.49). Collection fell from 9 to 4% of the profile. |
| Share the text of blocks of 64 segments | 0.46 to 0.47 and 0.40, within the noise. With a key for each segment, 1.29 and 12% refused to 0.53. |
| Parse an MPD once, and copy it without its timelines for each ceiling | 2.08 to 0.17 |
| `If-None-Match`, with a full read each second | Up to 10 transfers a second of each playlist become one or two. By count, 45 MB/s from the packager for each edge become 7. |

## Options that were not taken

- **Text for each group.** An edge gets any of its region's tens of thousands of playlists, so that is gigabytes, and few hits. For the same reason a listing no longer keeps its ceilings, and an alignment belongs to the versions.
- **Text for each sequence of ceilings.** It is fast only while no two groups differ, as in the reproduction case. Blocks are shared by all groups that agree for two minutes. Groups that never agree pay the direct cost, 0.4 ms.
- **Parsing only new segments.** A version takes about 3 ms, so a channel of 8 variants costs about 0.05 cores with its downloads, by the profile. That would matter for dozens of channels with long windows.
  Each numbered MPD is parsed by itself too.

## Overload

Half of the processors may splice and format at a time. With twelve times the share, 5444715d served 2,500 requests a second on 1.39 cores and 153 MiB, and refused the rest with a count. The players' report interval stayed at 2 s.
A run whose cores were shared with three browser tests served 730 a second: 43% of the requests timed out, and the interval rose to 5 s. The first version took 753 MiB, because each waiting request held a buffer.

The refusal is a 500, since nginx stops asking an edge after a 503, and a 404 leads to the packager. The first design took a group's lock before the slot, so the requests for one playlist waited outside the bounded queue.

## Equal bytes

`TestRepliesEqualThoseOfThePlainRenderer` has digests of the replies of f3f2083a, for a packager whose seed selects windows, keys, byte ranges, discontinuities, gaps, URI forms, numberings, clock corrections, stops and errors.
1,500 seeds were equal at d242347f, and 100 are kept. The recording had one change: that renderer advanced the window in a map's random order, and now does so by rung. The test does not read unrequested variants,
since a segment keeps the date with which it was first read. After an intended change, record the digests again with `-record-seeds 100`.
