# A module that deferred a sample was cut as overdue

**Found by** a model-run test of real modules, within an hour of [the change](../fewer-messages.md). No release had it.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Four short overloads cut 200 modules about 510 times | A directive had both a TTL of 3 or 4 s and `X-MAY-DEFER`, so the next message came after 6 or 8 s | No deferral while the interval is stretched | `TestNoDirectiveHasBothAStretchedTTLAndMayDefer` |
| With timers up to 450 ms late, 14 to 22 cuts a minute | The message has the lateness of two timers, and the edge allowed that of one | `unreachable_intervals` scales the whole long gap | `TestDeferringModuleMayBeAsLateWithEachOfTwoSamplesAsWithOne` |

The simulator has neither overloads of an edge nor late timers. Both cases now show no cut; the first also needed [another fix](stretched-ttl-outlasts-overload.md).

**Cost.** An outage of the last mile during a long gap leads to a cut after 5.3 s, not 4.7. An overloaded edge saves no message by deferral.
