# The gate charged a growing file at its first size

An independent model-run test of the connectors found it. A segment that was written in place, and requested early, could be downloaded at 73 Mbit/s
for 10 s.

**Cause.** The sidecar cached sizes, and a request that waited for tokens kept the size from before its wait.

**Fix.** The cache is gone, and the size is read again after a wait. A segment below a quarter of its usual size is charged the usual size until a
later request corrects it. A larger file can still grow in the moment between the gate's reply and nginx's read.

**Cost.** One `HEAD` for each request, where concurrent ones share it. A PoP without `proxy_cache` sends it to the origin.

**Tests.** `TestFileThatGrowsWhileItsRequestsWaitIsChargedItsFinalSize`.
