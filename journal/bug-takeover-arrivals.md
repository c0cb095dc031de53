# Arrivals above the headroom during a takeover

Two rehearsals at 400,000 viewers had one or two arrivals at a PoP while its standby pop-agent took over, and a loaded machine once had 26 for 25.

**Cause.** Not found for those runs. A handover that lost the acknowledgements of offers had a like effect, but is not shown to be their cause.

**Record.** `steer up` played 5,000 direct players of the field mix for 10 minutes, with 60 pauses an hour and a `ramp_limit` of 0.03, so that half of the joins
were refused. Pop-agents were killed, paused or cut off 14 times, and an edge was killed along with 7 of them. The machine's load average reached 215 on
32 cores. The checker found no window above its headroom in 23,993 arrivals.

A second record has a checker of its own: a model-written load of 2,000 players on real processes for 15 minutes, beside other tests. One of its six PoPs had a self-run gate, and 98% of the requests to join were refused.
Pop-agents were killed 12 times, restarted 10, paused 19 and cut off 14 times, and a PoP lost its link to one 16 times. None of 25,792 windows exceeded its headroom, with 14,477 arrivals, of which 2,740 were at the gated PoP.
