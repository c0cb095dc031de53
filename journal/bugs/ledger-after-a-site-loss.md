# The ledger's records and memory after the loss of a site

The only run of 4 million direct players had ledger rounds above 4 MiB and ledgers of 16 GiB after a site was lost. Only unit tests showed the
[fix](../connections.md#four-million).

**Record.** `steer up --packed` played the field mix on 24 edges for 150 s, and one site of three was killed at 50 s. Other tests shared the machine.

| Viewers | Longest ledger record, as JSON | Highest memory of a ledger | Bitrate after the loss | Generator's lag |
|---|---|---|---|---|
| 200,000 | 29 kB | 71 MiB | 89% at the lowest, and back after 40 s | 0.4 s |
| 800,000 | 47 kB | 138 MiB | Means nothing | 87 s |

Neither run broke a promise. The larger one overloaded the machine from its start, so it shows only that the ledger stays bounded. No run had hundreds of edges.
