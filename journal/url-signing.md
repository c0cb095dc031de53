# URL signing

## Problem

The manual required signed URLs at providers without a gate, and gave no mechanism. A model-run trial put a signature in each CDN's query, and hls.js got 403 on the media playlists:
a relative URL inherits no query. Each provider also needs its own signature, while all sessions share one manifest with one substituted value.

## Where the signature goes

| Option | Result |
|---|---|
| The query | It reaches only the first manifest. Copying it needs `EXT-X-DEFINE` in every media playlist, which Samsung does not list, and ffmpeg requests such a variable literally. |
| `PATHWAY-CLONES` with `PARAMS` | Earlier runs: hls.js leaves them off segments, Shaka Player ignores clones, and only dash.js works. |
| Cookies | Not built. They are third-party cookies on each CDN, and one CDN cannot set another's before a failover. |
| A manifest for each session | Rejected earlier: 37 cores per million viewers. |
| A path variable for each provider | Not built. URLs are shorter, but each CDN must substitute one placeholder for every provider, from a query that the MPD's reloads must keep. |
| **All signatures in the token's path segment** | Chosen. `{$token}`, `@TOKEN@` and the backend's URL carry them unchanged. Ten players crossed four schemes with no 403. |

The price is length: 894 characters with all four schemes, of which RSA takes 525. ffmpeg's limit of 4 KiB sets the number of providers. And the built-in checks of CloudFront and Akamai read no path,
so those CDNs need a function or a rule. No source that was opened says whether CloudFront checks before or after a function, so the printed function verifies the policy itself.

## What is signed

The signature is inside the path that it covers, so no scheme can sign a prefix. The first idea, `/s/SESSION*/sport/*`, also matches `/film/sport/`, because `*` crosses slashes. With the expiry as
the segment's last field, `*.EXPIRY/sport/*` is anchored. `directory` is required: a default of `/` would open all channels, and any other would refuse most layouts.

## Cost

An RSA signature takes 1.5 to 1.7 ms, which is 55 cores at 2 million joins a minute. The policy therefore names no session, and expiries are rounded down to a minute: 0.6 µs a join. Two signatures are kept,
so that requests on both sides of a minute do not evict each other. The other schemes take 1.4 to 6.3 µs and name the session. Nothing is signed for an ordinary poll: the token states its expiry,
so any edge sees without state when a module needs new signatures. Stock players cannot be renewed, so the lifetime must cover the event.

## Keys

A key identifier in the settings would make a rotation atomic and audited, but one edit before the files arrive would stop all joins. Files alone follow the other secrets, and a bad file keeps the previous key.
An edge with no key at all answers 503. Omitting that signature would admit viewers to a PoP that refuses them.

## What the tests found

- Stock hls.js stopped at a dead PoP in 1 run of 4, in a network namespace where `navigator.onLine` is false. The test now sets that property.
- Varnish cuts a logged URL at 255 bytes, and so loses its CMCD, unless `vsl_reclen` is raised.
- Varnish fails a request if `req.url` is empty even between two statements.
- hls.js often did not start with `--token-from-query`, whatever the signatures: [bugs/relative-pathway.md](bugs/relative-pathway.md).

## What signing costs

| Work | Time |
|---|---|
| A join: `secure-link`, `akamai`, `cloudfront`, `cat` | 1.4, 2.8, 0.6 and 6.3 µs |
| An RSA signature, once a minute for each channel, at each edge | 1.7 ms |
| A stock player's poll | Nothing is signed, and `RELOAD-URI` has no signatures. |
| A module's poll, with `cloudfront` and `cat` in its query | 19.5 µs in the handler, and 16.6 µs without. A WebSocket's reports have no signatures. |

These are medians of three runs of `go test -run '^$' -bench Sign -cpu 1 ./internal/signing ./internal/edge/httpapi` on a busy Intel Xeon virtual machine.

## What each scheme was checked against

| Part | How it was tested |
|---|---|
| Players | `go test -tags browser ./test/signing`: hls.js, dash.js and Shaka Player with and without the module, and video.js, start behind a gate, and then use all four schemes in nginx 1.22. One PoP dies, and the keys rotate. None gets a 403. ffmpeg cannot fail over, but plays from each PoP with one token. |
| A long event | Not run in real time. nginx and Varnish accept signatures dated 2 and 23 h earlier, and modules play through several lifetimes of 20 s. |
| Varnish 7.1 | ffmpeg plays through it, and an edge takes its log. No browser was run. |
| `secure-link` | Verified by nginx's own module, and equal to the example in its manual |
| `akamai`, `cloudfront` | Equal to the output of the vendors' npm packages `akamai-edgeauth` and `@aws-sdk/cloudfront-signer` |
| `cat` | Accepted by the npm package `@eyevinn/cat`. The text of CTA-5007 was not read; the labels are those of two libraries. |
| CloudFront, Fastly, Akamai | **Never run.** The CloudFront functions ran only in Node.js, and the Fastly snippets were never compiled. |
