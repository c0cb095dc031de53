# What a full edge does

## Problem

An edge at its limit of files [reset every client](bugs/full-edge-stayed-ready.md), and [kept dead connections](bugs/abandoned-connections.md). A layer-4 balancer retries no reset, and the free nginx checks no readiness.
An edge learns whose a connection is only after the handshake. Gates and reporters need each edge, so they cannot go to a peer.

## Options

All but the last were rejected on paper.

| Option | Why not |
|---|---|
| Close the listener while full | nginx would retry elsewhere, but gates and reporters would be refused too. |
| A second listener for backends, gates and CDNs | Every such client, certificate and balancer needs another address. |
| Drop the SYNs from addresses that hold many players | It guesses which addresses are balancers, and costs 300 ms for each full edge. A wrong guess makes a client wait for its timeout. |
| Close established players to make room | Each costs a handshake, and gains nothing while files are left. |
| **Accept into a reserve, and decide at the first request** | Chosen. Nobody is refused or delayed, and it needs no configuration. |

The reserve has two margins of 512. The first keeps the players that arrive while a balancer still counts the edge as ready. Beyond it, a player gets its reply and `Connection: close`.
Only established connections count for that. If waiting handshakes did, a storm would close the connections that it had just paid for.

Eviction starts at the limit and not at 90%, where a benchmark's edges work. A silent WebSocket has no timeout of its own: below the limit it costs only memory, and a background tab may send once a minute.

## Results

Three members with a limit of 500 were full, and a fourth was empty. Their margins were 125.

| Balancer | New players | Reset | Connections of the four | Shed |
|---|---|---|---|---|
| HAProxy | 200 | 0 | 500, 500, 500, 200 | Not read |
| nginx | 200 | 0 | 550, 550, 550, 50 | Not read |
| nginx | 900 | 0 | 625, 625, 625, 519 | 1,183 |
| nginx | 1,200, of which 200 fit nowhere | 63, all counted as refused | 625 each | 3,174 |

The second row is the reproduction case, and passes because its players fit the first margin. Its player takes `Connection: close` for a failure, so the last two rows used one that reconnects, as a browser does.
They ran at once on four cores. In the last, more handshakes waited at one time than the second margin holds. No call of the session API was reset in any row.

## Limits

- A full edge keeps the players of its first margin, so it stays full until some leave.
- A named edge gets no health report of a pool, and so does not give way to one.
- While all edges are above their first margin, the excess players cost a handshake for each poll.
