# Starting viewers while no edge answers

## Problem

A viewer's URL needs a token, and only an edge issues one. So the loss of a region's edges would stop every new viewer, although the CDNs work.

## Choice

[The example backend](../deploy/backend/main.go) (aae3ae5a) creates a passive session every 5 minutes, and gives its URL to viewers while no edge answers. No alternative was built or measured.

| Rule | Reason |
|---|---|
| Only the lack of an answer, or a 5xx, permits the fallback. | A 429 means that headroom or money is short, and the fallback would bypass both promises. |
| One viewer starts per `--fallback-interval`, 100 ms by default. | Nothing else counts these arrivals. A fixed rate can be taken out of the declared headroom. |
| They get the `plain-` manifest. | A steering server would take all of them for one session. |
| They go to the standard PoP without a gate that last admitted any session. | The session's own PoP may be a premium one, or drained since. |
| The session is renewed while the edges work. | Its signatures must outlast the event. |

These viewers stay on one PoP, and their spend is overhead. Behind a gate they would share one token bucket, so the fallback works only without one.

`TestProviderIsSetUpAndCheckedByCommands` kills one edge and then the other. Viewers get steered manifests until the second dies, and then plain ones at the configured rate.

## What failed

The first redirect had no `Access-Control-Allow-Origin`, so hls.js on another origin could not follow it. The test's client is no browser, and only a literal run of the quick start showed that (f1ed757f).
