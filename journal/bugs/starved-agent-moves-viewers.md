# Viewers moved twice as often beside a starved pop-agent

**Open,** with no small case yet.

**Found by** a model-run test of 4 million viewers at c1c12665.

**Symptom.** From 60 to 120 s, with no fault, viewers moved 24.7 times an hour, against 8.1 in simulation and 6.8 in the previous run. The status called healthy PoPs with gates failing, for 5 to 17% of their requests.
The whole run had 21 moves an hour against 10, of which 2.3% were reversed, and 95% of the simulation's bitrate.

**Probable cause.** Seven pop-agents, one of them of the largest region, shared four cores, of which 4% were idle. A gate's admission check that times out makes the arrival's request fail. The controller takes that for a failing PoP and moves
its viewers, and each move is another check. We have not shown this loop. The run also had 4f5103bf, which changed how the generator's gates decide an arrival, and the previous run did not.

**Next.** Throttle one pop-agent on one machine, with and without that commit.
