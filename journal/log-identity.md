# The identity of a log line

Two tests counted a repeated log twice: [under another PoP](bugs/log-repeat-under-another-pop.md), and [with another text](bugs/log-request-id-ignored.md). The options were compared by reasoning, and only the chosen ones were built.

## Across PoPs

| Option | Why not |
|---|---|
| Select the PoP from the line and dated settings alone | Prices, regions and keys would all need a history, and an edge whose settings lag would still differ. The region would come from an unverified token. |
| One sample for each provider | The sum would be exact for 8,192 lines of a provider instead of a PoP, and a small PoP's error would be that of the largest. Stored samples have another key. |
| Give a shared line to the lowest PoP | The ledger only raises a PoP's sum, so a line that moves counts twice. |
| **Give it to the PoP of its first arrival** | Chosen. The minimum of the arrival times merges in any order, and a stored line without one is the earliest. |

A line has the same priority in every sample, so the part of one PoP's sample that another had first is estimated like the sum itself. In the test, repeats of whole deliveries are exact at 100,000 lines, and regrouped ones within 3.3% of the larger PoP.
I first applied this to all lines. A test of memory then lost 95% of its spend, because its 20 PoPs logged the same requests under their own names. A PoP that the sender names depends on no settings, so such a line now counts for it in any case.
The arrival was at first dated by the edge. A model-run test then had a cut-off edge keep a refused body under its old settings, and deliver it after the leader had counted the repeat: 20 GB for 10.
Now a ledger dates it, and takes such lines only while it has heard from a majority within 4 s. The first log after an idle time waits a second for that.
A line can still count twice if a ledger takes it in the first 4 s of its own partition, and the repeat has another PoP. Lowering a counted sum would close that, and is not built.

## After an upgrade

Released versions stored the hash of the text, and a repeat must get the same hash.

| Option | Why not |
|---|---|
| Store both hashes | A sample follows only one of them. Of a million regrouped lines, under 1% of the sampled ones would be found among the old ones, so the repeat would count nearly twice. |
| A date in the settings or in the ledger's state | An upgrade writes no settings, and ledgers without a leader could not tell the edges. |
| **The ledgers' receipts name the last window with old samples** | Chosen. Any majority includes a ledger that has each confirmed line. |

In those windows, a line that its shipper has changed still counts twice.

## Leads

| Lead | Result |
|---|---|
| Without a request identifier, overlapping ranges count twice, and bodies that start alike lose their equal lines | Unchanged. The edge sees the same bytes in both cases, so [no fix exists](log-lines.md#lines-without-an-identifier). `TestLineWithoutAnIdentifierIsARepeatOnlyAfterTheSameLines` shows the rule. |
| A viewer can forge its row if the CDN escapes nothing and the format does not say so | Unchanged. A correct CDN [writes the same row](bugs/log-literal-quotes.md). |
| A node with a full disk never writes `settings.pb` and `freeze.pb` again | Confirmed in the simulator, and [fixed](bugs/damaged-samples-backed-up.md). |
| A sender that repeats a 503 before its next body loses its telemetry while the ledgers are down | Confirmed for `steer pop-reporter`, and [fixed](bugs/reporter-waits-for-ledgers.md). The manual now tells other senders. |
