# The player API

## Dating CMCD

An event's `ts` is on the player's clock, and players resend a backlog out of order after an outage. The session's smallest
delay stands for the clock offset. That alone fails on an edge that has just adopted the session: the first record of a backlog
has the smallest delay by definition. A delay now counts only after a second record, arriving at least 1 s later, has the same
one. A backlog arrives all at once, so it cannot confirm itself. The cost is the first event after each adoption. A stream that
is late by a constant amount cannot be told from a wrong clock by any such method.

The browser module avoids the problem: it reports on the steering request, which cannot leave before the TTL of the signed state
that it echoes. That also saves a request and a preflight, and the directive answers the measurement in the same round trip.

## One report per session

The first plan forwarded each CMCD record and each poll separately. The aggregator counts viewers by reports, so a session with
both counted twice, and a liar could buy weight by posting more. The HTTP layer now merges everything between two polls.

The first merge kept the time of its oldest part even when every value had been replaced, and dropped records that arrived out of
order. Two captured requests, the batched events of hls.js and dash.js, failed on it.

## The parser

A benchmark of malformed input showed that `a=\",` repeated was quadratic: 0.36 MB/s at 64 KiB, or 0.18 s of CPU per request.
Each escaped quotation mark started a scan to the end. It no longer starts one: 306 MB/s. Fuzzing had not run yet, and would
not have reported slowness. The comparison with `@svta/cml-cmcd` agreed on its first run.

## Speed

The targets were 25,000 steering requests a second per core, at over 0.8 of bare `net/http`, and 500,000 log records a second.
The machine was shared, with load averages of 13 to 75 on 32 threads, so only the ratio is comparable between rows.

| Steering | Requests a second | Ratio to bare `net/http` |
|---|---|---|
| A plain `net/http` handler | 16,000 to 19,900 | 0.61 to 0.66 |
| Pooled request state, a shorter `url` key, no decoding of parameters without `%` | 16,900 | 0.62: no measurable gain |
| `internal/fastpath` | 25,100 to 31,100 | 1.01 to 1.26 |

I expected the handler to be the cost. It was 10 of 50 µs, mostly cache misses, against 33 µs for the bare server. The other 7 µs
were response headers, deadlines and garbage collection, so no work on the handler could reach 0.8. fasthttp has no HTTP/2 and
its own parser for every request. Hijacking needs a way back to `net/http` for each other request. The fast path takes only a
strict subset of GET requests, hands the connection over for good at anything else, and is fuzzed against `http.ReadRequest`.
System calls are now half of the time.

Log records reached 317,000 a second under that load, which misses the target. The profile is flat: CMCD 27%, JSON 20%, the token's
HMAC 19%, sessions 13%, reading the socket 9%. Parsing one line takes 1.0 µs in the best run and 1.85 µs in a typical one, so
contention costs nearly half.

| Change | Gain |
|---|---|
| Look up 256 sessions in loops of independent loads, and put the fields that a record uses first | Session look-ups fell from 24% to 13% of the profile |
| One pass over the JSON members in place of five look-ups | 1.14 to 1.01 µs a line, best of six alternating runs |

A second round closed the gap. Each row adds to the kept rows above it. The figures are the best and the median of 31 alternating runs
of `BenchmarkParseLogLine`, at load averages of 30 to 60. Two series of the same builds differed by up to 8 points in a row's gain.

| Change | Best, ns a line | Median | Kept |
|---|---|---|---|
| Before | 1,112 | 1,887 | |
| Scan flat JSON objects in place; any other line goes to the parser | 950 | 1,591 | yes |
| Percent-decode a word at a time once the output lags the input by a word | 887 | 1,478 | yes |
| Search for CMCD delimiters a word at a time (own series: 882 and 1,282 before) | 854 | 1,270 | no: within the noise |
| One loop for `key=word` and `key="string"` members | 880 | 1,305 | yes |
| One write to the HMAC in place of two | 828 | 1,244 | yes |

`BenchmarkCDNLog`, alternately: 362,000, 436,000 and 438,000 records a second before; 584,000, 577,000 and 554,000 after. The load
average fell from 99 to 21 meanwhile. With only the first two changes, one pair gave 313,000 and 421,000 at a load of 60.

Word-wise decoding showed no gain while the benchmark repeated one line, because the processor had learned every branch of the byte
loop. The benchmark now varies the values. Both shortcuts are fuzzed against the general code.

Not tried: remembering each session's verified token. It would save a third of the parse time, but add a cache miss and 100 bytes for
each session, and need invalidation when keys rotate.
