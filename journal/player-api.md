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

Not tried: remembering each session's verified token, which would save most of the HMAC's 19%.
