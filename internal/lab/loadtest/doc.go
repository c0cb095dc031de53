// Package loadtest plays a scenario against real processes in real time, on one machine or many.
//
// Prepare writes a run directory, which every machine gets a copy of. Each machine runs its part as a Machine, and
// Merge combines their results and checks the promises.
//
// # Players
//
// Scenario time 0 comes 30 s after the start (17 s without conditions). The viewers of time 0 connect from 8 s after the start,
// for up to a minute, so start a large run 70 s early.
//
// In a scenario with conditions, each module player has its own WebSocket and each standard player its own HTTPS
// connection. Joiners use the session API. Passive players appear through their gate's renewals and their PoP's log.
// Every reply is checked against the protocol and its signed state.
//
// A player process has one thread, and needs a third of a core for its 16,000 viewers. It reads every 5 ms, so
// latencies are upper bounds, and logs its lag, latencies and failures each second. The default numbers of processes
// fit a limit of 20,000 open files. To lose a site, double --player-processes.
//
// # Faults
//
//   - kill: SIGKILL. For disk: old, the node is stopped briefly 30 s earlier while its directory is copied.
//   - pause: SIGSTOP, then SIGCONT.
//   - partition: The targets drop the messages to and from the cut peers. Connections stay open, and admin requests
//     still pass.
//   - clock_skew: The targets add the offset to each reading of the time of day.
//
// # Hosts
//
// The number of nodes of a role is the one in the scenario's cluster section, or else the number of hosts that have
// only that job, or else follows from the audience. Spare control hosts become edges. With packed batches, each core of
// the plant's hosts runs one process; allow one for 500,000 viewers.
//
// # Where the time goes
//
// These commands tabulate a run on many machines by phase:
//
//	mkdir -p results/logs    # on each machine, before step 2
//	tools/sample-machine.py $((START + 305)) > results/logs/machine-east-1.jsonl &
//	tools/sample-metrics.py $((START + 295)) run/secrets east-1:7011 > results/logs/metrics-east-1.jsonl &
//	tools/time-table.py run merged/logs --start $START --pop alpha-r01-1 --incident 120 --cut 150 --lost south-1
package loadtest
