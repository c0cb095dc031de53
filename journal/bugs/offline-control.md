# The control of the shadow-mode failover case stalled (no bug of steer)

The case from an independent model-run test of real players runs in a network namespace with only a loopback interface. In its control, which has no module, hls.js sometimes stayed on the dead PoP.

**Cause.** Chromium reports `navigator.onLine` as false there. If the first request to fail is a segment's, hls.js takes status 0 for being offline, sets `retryDate` to infinity, and waits for a connection
(`offlineHttpStatus`; its error has the reason `offline`). If a playlist's fails first, it changes its pathway. So the stall depends on the timing of the fault.

A copy of the case kept its trigger and limit, and could add a pair of virtual interfaces to the namespace. A second copy let the fault begin at each player's next video segment.

| hls.js players that stalled, of those on the failed PoP | Loopback only | With an interface |
|---|---|---|
| The control, 6 runs each | 3 of 10 | 0 of 16 |
| The control, with the fault at a segment | 4 of 4 | 0 of 5 |
| With the module, with the fault at a segment | 0 of 4 | Not run |

The module does not read `navigator.onLine`, and nothing was changed. To run that control, add this after `ip link set lo up`:

```sh
ip link add v0 type veth peer name v1 && ip addr add 10.9.9.1/24 dev v0 && ip link set v0 up && ip link set v1 up
```
