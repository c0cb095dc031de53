# Arrivals above the headroom during a takeover

Two rehearsals at 400,000 viewers had one or two arrivals at a PoP while its standby pop-agent took over, and a loaded machine once had 26 for 25.

**Cause.** Not found for those runs. A handover that lost the acknowledgements of offers had a like effect, but is not shown to be their cause.

**Record.** `steer up` played 5,000 direct players of the field mix for 10 minutes, with 60 pauses an hour and a `ramp_limit` of 0.03, so that half of the joins
were refused. Pop-agents were killed, paused or cut off 14 times, and an edge was killed along with 7 of them. The machine's load average reached 215 on
32 cores. The checker found no window above its headroom in 23,993 arrivals.

A second record has a checker of its own: a model-written load of 2,000 players on real processes for 15 minutes, beside other tests. One of its six PoPs had a self-run gate, and 98% of the requests to join were refused.
Pop-agents were killed 12 times, restarted 10, paused 19 and cut off 14 times, and a PoP lost its link to one 16 times. None of 25,792 windows exceeded its headroom, with 14,477 arrivals, of which 2,740 were at the gated PoP.

One later run of `TestLossOfEdgesCostsLittleBitrateInAnHourlyWindow`, at a load average of about 450 on 32 cores, had 106 arrivals for a headroom of 100 at a gated PoP, before any fault. Three runs beside it had none. Another such run, of b39cc701, had 101.
Its record was not kept, and it was not traced. A stall between a gate's verdict and the test's own timestamp would give that result.

**A second reading** of `popagent` and the edge's tokens found no way for a standby to grant during its takeover. It gave two candidates, and neither is shown to be the cause, because those runs' histories are not available.

- The PoPs of `steer up` count an offer only once its acknowledgement has arrived. An agent grants from it as soon as it has the report, even if the reply is lost, or is an error because no edge has confirmed a grant.
  The last tokens of a primary that loses its PoP can thus land after the last offer that the PoP counts, which is in the standby's takeover. That would also explain arrivals in windows with no offer on a loaded machine.
  The protocol permits it, and `test/promises` counts such offers. The simulator cannot show it, because it loses no acknowledgement.
- A takeover's limit is 0, so it shows any arrival without a token, which spare headroom hides at other times. Both runs preceded the fixes for a module's [gaps](module-gap-arrivals.md), and a change to how a simulated gate counts arrivals.
