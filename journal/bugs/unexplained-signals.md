# Nodes of a long fault test exited on a signal (cause not found)

**Found by** the longer run of `test/promises`, in 3 runs of 4, on a machine that other work shared. Its process IDs had wrapped.

A model's reading of the test and the launcher excluded these causes:

| Suspect | Why not |
|---|---|
| A reused process ID | Every signal goes through `os.Process`, which uses a pidfd, and sends nothing after `Wait`. No code signals a number or a group. |
| SIGHUP to an orphaned group with a stopped member | Each node has its own group, whose parent is the test. It is orphaned only when the test has ended. |
| `Pdeathsig` after the exit of the starting thread | Go ends a thread only with a goroutine that is locked to it. No package of the test binary locks one on Linux, except the runtime for its permanent threads. |
| A fault's kill, counted as a crash | A node is marked busy from before the signal until after its restart, under the mutex that the supervisor holds. |
| SIGPIPE | The launcher closes a node's output only after its exit. |

That leaves a sender outside the test: the kernel's out-of-memory killer, or another program's signal to a stale ID, which also kills a node if it names one of its threads. Neither was shown, and nothing
was changed. To exclude the second, run the test in its own PID namespace.

**One run in its own PID namespace** (`unshare --pid --fork --mount-proc`, at `a51ae05b`). Three cores cannot carry the whole command, since three of its nine clusters at the default size use 2.6.
So only `TestGatedPlayersUnderFaults` ran with its flags: in 7.6 minutes and 229 faults, no node or gate exited unexpectedly. That is too little to name the sender.

The run failed on freshness. Overrides forbade both standard providers for one cohort, and two of its joiners got a premium path on measurements 17 s old. The edge has permitted that
since `4c8c9999`, and the check does not. Neither was changed.
