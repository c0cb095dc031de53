# Where a reconnection's time goes

## Problem

After the silent loss of a site, the time from a player's last reply to its next one was 8.4 s at the median and 14.8 s at p99, with 4 million viewers. The goal is a p99 under 15 s, without more messages in steady play.

## Real browsers

Chromium ran 30 modules and 30 pollers behind a real balancer, and one of two edges fell silent. The pollers used `fetch` with a TTL of 2 s and the 10 s timeout of hls.js. One run each:

| Balancer | A module's gap | A poller's gap |
|---|---|---|
| nginx, as shipped | 8.1 to 8.4 s | 12 to 12.3 s |
| nginx with `tcp_retries2=3` | 6.4 to 8.8 s | 5.4 to 9.2 s |
| HAProxy with `tcp-ut 3s` in `default-server`, which 2.6 ignores | 8.4 to 8.7 s | 12 to 12.3 s |
| HAProxy with `tcp-ut 3s` on each server | 6.6 to 9.7 s | 5.4 to 5.7 s |

A module gets a directive every 6 s, so only 2 s of its 8 are lost, and its ceiling lasts 10. We left that timeout. Chromium opens one WebSocket to an address at a time, which probably explains the 9.7 s.
A standard player's timeout is not ours to set, so only the balancer can shorten it. That matters more since a steady one has a TTL of 4 s.

## Changes

| Change | Effect |
|---|---|
| The balancer closes a connection after 3 s without an acknowledgement | See above. It does not help if the balancer is lost too. A fault of the network that lasts 3 s now costs each player a handshake. |
| A module replaces a broken socket by a socket, at its next report | After an edge was killed, 15 modules in Chromium made 15 handshakes, not 30. In the generator, with its modules repeating a timed-out poll at once as real ones do, p99 fell from 12.3 to 10.6 s, and the handshakes by 11%. |
| A module replaces a silent socket at the next edge that it knows | Without a balancer, it saves a poll's timeout at the dead edge. Only a unit test shows it. |

## The generator

9,000 viewers, six edges on one core, a third of them cut off. For these runs, its connections had the socket option that HAProxy sets. We then removed that, since the shipped nginx file and the chart have no such timeout.

| Build | Median | p99 |
|---|---|---|
| TTL of 2 s | 8.4 s | 10.5 s |
| With the balancer's timeout | 6.0 s | 10.4 s |
| With the TTL of 4 s and deferred samples | 8.1, 8.1 s | 14.6, 14.5 s |
| No new connection goes to an edge that has failed its checks | 8.1, 8.0, 8.1 s | 10.6, 8.7, 9.3 s |
| The same, two runs on the same cores at once | 8.3, 8.2 s | 15.9, 10.7 s |
| Beside those, without the balancer's timeout | 8.5, 8.5 s | 12.5, 12.5 s |
| With it, three runs at once | 9.3 to 10.4 s | 18 to 24 s |

**The p99 of 14.5 s was the generator's own.** A module whose timeout came 2 s after the cut opened its socket to a second dead edge, which the checks had not failed yet. It then polled that edge too, although they had by then.
Another seventh of the modules lost 2 s, because a report that was already on its way reopened the socket to the old edge. We had blamed such tails on handshakes.

In the last row the edges' core was overloaded, and handshakes with live edges timed out. A standard player then loses 4 s and a TTL for each. The run with 15.9 s was not traced.

## Overload

Six edges on one core had 42,000 viewers. A third were cut off while 12,600 joined. The runs alternate, with and without [the sleep for handshakes](bugs/handshakes-starved-by-a-saturated-loop.md).

| | Without | With | Without | With |
|---|---|---|---|---|
| Disconnected after 58 s | 9,303 | 58 | 954 | 965 |
| Reconnection, median | 42 s | 10 s | 22 s | 20 s |
| Replies, p99 | 2.9 s | 3.5 s | 0.4 s | 1.1 s |
| Stalls, ppm | 2,422 | 1,185 | 1,616 | 1,531 |

The machine's other load differed by more than the effect, and the first run shared its cores with a compiler. The sleep delays replies, and did no harm to the rest.

## Not changed

- **The cost of a handshake.** In a storm at 400,000 it was 28% of an edge, of which 24 were inside `crypto/tls`. The upgrade to a WebSocket was 2.5%.
- **Resumption.** The edges already share their tickets. The generator uses none, so it pays for a signature, a fifth of a handshake, that a browser saves.
- **The generator's standard players** wait for their next TTL after a timeout of 4 s. hls.js repeats at once, but after 10 s.

## Stalls

`scenarios/sites/site-in-outage.yaml`, in ppm, seeds 1 to 5:

| Build | Without faults | With | Sum / sum | Worst seed |
|---|---|---|---|---|
| 8df19cb2 | 182, 239, 274, 249, 173 | 252, 385, 373, 307, 228 | 1.38 | 1.61 |
| e9d2463c | 190, 240, 294, 242, 175 | 242, 380, 388, 336, 248 | 1.40 | 1.58 |

The simulated players notice a lost edge after 1 s, so these runs do not depend on the changes above.
