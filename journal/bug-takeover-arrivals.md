# Arrivals above the headroom during a takeover

Two rehearsals at 400,000 viewers had one or two arrivals at a PoP while its standby pop-agent took over, and a loaded machine once had 26 for 25.

**Cause.** Not found for those runs. A handover that lost the acknowledgements of offers had a like effect, but is not shown to be their cause.

**Record.** `steer up` played 5,000 direct players of the field mix for 10 minutes, with 60 pauses an hour and a `ramp_limit` of 0.03, so that half of the joins
were refused. Pop-agents were killed, paused or cut off 14 times, and an edge was killed along with 7 of them. The machine's load average reached 215 on
32 cores. The checker found no window above its headroom in 23,993 arrivals.
