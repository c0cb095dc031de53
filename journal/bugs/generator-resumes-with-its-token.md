# The load generator's module resumed with its playback token

**Found by** the checker, in a run of 4 million direct viewers: one viewer arrived at a PoP with a self-run gate that had offered 0 for at least 4 s.

**Cause.** A real module sends its token with `com.kiwara-rs` before its first download, and holds a reply's state from then on. An edge answers that first request with `X-ADMITTED` for 17 s after the join, and spends no
admission token if the PoP has a gate, because the gate checks the arrival. The generator's module plays as soon as the session API has admitted it. If it paused before it had taken the reply to a poll, and resumed
14 to 17 s after the join, it sent that same request. The plant counts a resumption when the edge admits it, so the checker saw an arrival that the gate would have held. Packed batches carry a state, and were not affected.

Lag is not needed, but a late first reply leaves more time for such a pause. The run's history was not kept, so this explains its violation without proving that it was this path.

**Fix.** A resuming module sends a state, so the edge must spend a token. It costs the generator one signature for each module that joins.

We found three more holes of a lagging generator by reading, and closed them. Each has a unit test, and none appeared on real processes.

- A report that had crossed a poll was dropped only within 1 s of the reply, by the time of sending. If it was sent later, its reply could send the module back to the PoP that it had just left. The time of its making now counts.
- A generator that catches up can run a whole pause in under 1 s. The resuming module then took the reply to an earlier report as its admission. It now discards that, as web/player does.
- A poll's `X-DEADLINE-MS`, which marks a reused admission token, was ignored. The module now asks again.

**Reproduction.** With `steer bench` and seeds 1 to 3, this scenario had 11, 16 and 19 violations before the fix, and none after it:

```yaml
name: resume
duration: 23s
warmup: 2s
conditions: {preset: field, integrations: [managed]}
topology: {regions: 1}
audience: {peak_viewers: 1500, mean_session: 15s}
player: {load_balancer: true}
events:
  - {at: 5s, for: 14s, type: pause, cohorts: "*/*/*", fraction: 0.3}
  - {at: 6s, type: pop_capacity, pops: "*", factor: 0.0001}
```

Nine earlier runs of the old build with random pauses or a pause of 14.5 s had none, and a tenth had 15. Probably an edge moved the module where another PoP had headroom, or a late resumption missed the 17 s.
Two runs whose generators were stopped and continued in short cycles, to a lag of 29 and 38 s, had none either.

**Tests.** `TestModuleThatHasPlayedResumesWithAStateAndNotWithItsToken`, `TestReportThatCrossedAPollIsDroppedHoweverLateItIsSent`, `TestResumingModuleDiscardsTheReplyToAnEarlierReport` and
`TestReusedAdmissionTokenAdmitsNoSecondArrival`.
