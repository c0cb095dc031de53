# Late logs as spend

## The problem

A commercial CDN delivers its log 30 to 60 s late, repeats deliveries, and may omit lines. The edge dropped every line over 8 s old. Such a line should count as
spend, once, although a repeat can reach another edge, in another batch, or after a restart.

## Options

Only the last was built. The others were rejected by calculation.

| Option | Why not |
|---|---|
| A set of line hashes in each edge | It misses a repeat at another edge, and every edge would count a replicated log. |
| A digest of each batch, at the ledger | It counts twice when a sender repeats lines in a different batch. |
| An exact set at the pop-agents | 2 million lines a second for 10 minutes are 19 GB at 16 bytes each, and a later repeat still counts twice. |
| A priority sample for each PoP and window | Chosen |

A priority sample depends only on the set of distinct lines, so samples merge in any order and any number of times. No message needs an acknowledgement, and no
edge owns a line. The price is an error beyond 8,192 lines, with a standard deviation of at most 1.1%. That is acceptable because logs refund nothing: the edges' charges
keep the cap, and the logs matter to it only where they exceed those.

At first every ledger kept the samples only in memory, which [lost confirmed lines](bugs/confirmed-log-lines-lost.md).

## What failed

- The ledger takes the lower of two bounds, one of which is the previous bound plus the liabilities. Logs of 0.40 of the cap beside another provider's charges of about 0.15 then gave a
  spend of 0.48. Logs above the charges prove that the liabilities are no bound, so that one is now set aside.
- Decoding Firehose's envelope with `encoding/json` took more than all the rest: 64,000 lines per processor second, against 220,000 for plain JSON lines on the same loaded
  machine. The reader now splits it at its quotation marks.

## Speed

The goal is 300,000 lines a second on one core. These are thousands of timely lines per processor second of a real edge, in single runs on an overloaded machine.

| Step | steer | nginx | cloudfront-realtime | cloudfront-standard | akamai |
|---|---|---|---|---|---|
| First version | 221 | 201 | 64 | 153 | 152 |
| Split the envelope; reuse the previous line's time | 224 | 262 | 203 | 218 | 205 |
| One session look-up; JSON keys cached by position | 270 | 301 | 200 | 189 | 197 |

The steps differ by less than the noise in some columns. All lines of a benchmark batch have one time, which favours its reuse. Skipping a late line's CMCD and session gives 262 to 428.
Release 977fe45, with its one fixed format and no spend, read 377 to 418 under the same load. The profile is now flat: CMCD 23%, the core 22%, splitting the line 20%, and the token's HMAC 18%.

## Speed, second attempt

| Change | Share of the profile before | After |
|---|---|---|
| Parse CMCD while it is still encoded, since only its delimiters are | 27% (CloudFront standard) | About 17% |
| Only count the columns after the last used one | 14% (the same) | About 9% |
| A SIMD base64 decoder for Firehose | 18% (CloudFront real-time) | Not among the first 60 functions |
| Search a value's end in one word before calling `IndexByte` | | No gain; removed |

A cache of verified tokens would save about 8%, but a fingerprint is weaker than the signature, and a full copy costs 25 MB. It was not built. Tokens keep the
standard decoder too: each must have one spelling, and the SIMD decoder reads `_` by turning it into `/`.

The benchmark's senders were slower than the edge, so the edge's periodic work counted against too few lines. It now builds its batches first, and their lines have
different times. The machine's load matters more than any of this: with no network and no core, the same 250 lines took 1.4 to 1.6 µs each at best and 2.6 to 2.9 µs
at the median. With every core busy, three runs gave 236,000 to 349,000 timely lines a second, and one gave 416,000 to 539,000 late ones.

On an idle machine, in three alternating runs, the medians in thousands of timely lines were these. The two rows use the old and the new benchmark.

| | steer | nginx | cloudfront-realtime | cloudfront-standard | akamai |
|---|---|---|---|---|---|
| Before | 358 | 359 | 275 | 285 | 283 |
| After | 435 | 450 | 401 | 395 | 330 |

## An exact sum

An operator compares `steer spend` with the log's own sum, and 1% off looks like lost or doubled lines. Exact removal of arbitrary repeats needs memory for every line.
But senders repeat whole requests, so the second option above is exact in practice, and lacked only a way to notice when it is not. The sample of lines is that way:
each remembers its request, and one that appears in two switches the PoP's window to the estimate. 500,000 lines in repeated requests, at three edges and with a tenth of the messages
lost, now sum to the byte.

## Lines per second by format

`go test ./api -run '^$' -bench CDNLog -benchtime 1x` posts lines with CMCD to a real edge with `GOMAXPROCS=1`, for 160,000 sessions and
without TLS or gzip. These are timely lines per second of the edge's processor time, in three runs on an idle AMD EPYC virtual machine. Late lines
cost less.

| Format | Median | Lowest |
|---|---|---|
| `steer` | 435,000 | 349,000 |
| `nginx` | 450,000 | 338,000 |
| `cloudfront-realtime` | 401,000 | 387,000 |
| `cloudfront-standard` | 395,000 | 340,000 |
| `akamai` | 330,000 | 303,000 |
