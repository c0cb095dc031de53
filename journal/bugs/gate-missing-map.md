# A missing stream map stopped the gate from rereading its token

An independent model-run test of the connectors found it. After a rotation, no grant verified, and all viewers got the lowest rung.

**Cause.** The reload returned at the first file with an error.

**Fix.** Each unreadable file keeps its previous content, and the others are reloaded.

**Cost.** None.

**Tests.** `TestMissingStreamMapStopsNoOtherReload`.
