# Viewers moved three times as often beside a starved pop-agent

**Found by** a model-run test of 4 million viewers at c1c12665.

**Symptom.** From 60 to 120 s, with no fault, viewers moved 24.7 times an hour, against 8.1 in simulation. The status called healthy PoPs with gates failing, for 5 to 17% of their requests.
Seven pop-agents, one of them of the largest region, shared four cores, of which 4% were idle.

**Cause.** We first guessed that the edges evacuated PoPs that they took for failing. A simulation that loses admission checks has the same symptoms, and no such move. The loop is each viewer's own:

1. The plan moves a viewer to a PoP with a gate, which holds its first request until the pop-agent answers.
2. After 950 ms without a byte the module fails over, to another gate or to a PoP without one. Its report counts as a failing request, hence the status.
3. The plan has not changed, so it moves that viewer or another one again.

The load generator made it worse. Its gates canceled a batch of checks after 400 ms, which closes their connections, and asked again each 500 ms beside a pending check. `steer gate` waits 1.5 s, with one request.
We did not measure what those handshakes cost the agent.

**Fix.** At a self-run gate, the silence of a session that has not had its first segment is evidence of slow admission, and not of a failure, as long as the PoP serves others. The edge sums that evidence as it does an impaired link's.
While admission is slow it makes no planned move to the PoP, and other arrivals prefer another one. The generator's gate times out and retries as the real one does.

80,000 simulated viewers in one region, 2 minutes, one seed:

| Checks lost | Moves an hour: before, after | Stalls, ppm: before, after | `pop_failing` |
|---|---|---|---|
| None | 10.1, 10.1 | 82, 82 | Never |
| 90% | 19.5, 7.8 | 327, 198 | Never |
| All | 33.5, 10.9 | 656, 291 | Before, and not after |

The pause of planned moves alone gave 5.1 moves and 652 ppm with all checks lost. The stalls are the joiners', and fall only with the preference.

On real processes, stopping one pop-agent for 300 ms in each 305 changed nothing, since its standby took over. With all three stopped for about 600 ms at a time, 20,000 viewers moved 21.9 times an hour before and 19.0 after,
and stalled for 149 and 85 ppm. With 330 ms it was 22.9 and 21.1, and 128 and 83 ppm. Without the fault it was 16.4, and 85 ppm. Each is one run of 70 s on a busy machine, so the tripling was reproduced only in simulation.

**Cost.** With all checks lost, 1.2% of the bytes were on premium paths, against none without the fault. The status has no finding for a gate that only holds arrivals; the gate logs a pop-agent that times out.
If a PoP has no other viewers at an edge, held arrivals still count as failing requests there, since nothing tells them from a dead PoP.
In a real failure, ten seeds of `scenarios/field/provider-outage.yaml` with 6,000 viewers stall for 138 ppm against 131: seven are within 3 ppm, and three are 19 to 34 higher.
In the worst, the difference is about two viewers, three minutes after the failure. We did not trace them.

**Tests.** `TestViewersMoveNoMoreWhileAdmissionChecksTimeOut`, `TestSilentArrivalsShowAFailureUnlessAGateMayHoldThemWhileOthersPlay`.
