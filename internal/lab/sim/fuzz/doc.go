// Package fuzz is deterministic fault simulation. From a seed it draws a small world, a tight cap, incidents and
// overlapping faults, runs the production nodes through them, and checks safety and liveness.
//
// # Seeds
//
// A seed draws a small cluster, a few hundred viewers, a policy, a tight cap, incidents and overlapping faults. Some
// seeds also draw the players and PoPs of the field world. With --whole-window, a seed runs for a whole hourly window,
// mostly with televisions and often without gates. It then has up to five episodes of faults, with outages of up to 10
// min, and meters up to 15 min late. It also fails if, without a recent fault, over 5% of the viewers stall or wait to
// join for 2 min while money is left.
//
//   - Process: Kill, pause, graceful stop, power loss, also during a sync; a restart of the whole cluster; two
//     processes under one name.
//   - Network: One-way and two-way partitions, flapping, delay, loss, duplication, reordering; a node that only its
//     clients reach, or only they do not.
//   - Disk: Slow, full, corrupt, empty, old; the directory of another node or deployment.
//   - Clock: Offset, drift, and jumps on some nodes or on all, with and without a restart.
//   - PoP: Lost, late and infrequent reports; late, missing, stuck, misdated, reset and wrong meter readings.
//   - Player: A random edge for each request, second tabs, a gap in all reports, passive players that fail over to PoPs
//     without readings.
//   - Operator: Changes of prices, the ladder, the cap and its schedule, and of a region's neighbors and edges;
//     overrides, concurrent changes, a new PoP or provider whose settings reach some nodes late, freeze orders that
//     overtake each other, restores.
//
// Many faults wait for a trigger, such as a window boundary, a change of leader or credit in flight. The command counts
// the seeds that reached each. It reduces a failing seed to the faults that it needs, and prints a command such as
// steer fuzz --seed 83 --count 1 --faults=1,3 --verbose. After the fix, add the seed to failedPlans in
// internal/lab/sim/fuzz/failed_seeds_test.go.
//
// Append a new kind of fault to optionalFaultTypes. Each has its own random stream, so every seed keeps its other
// faults.
package fuzz
