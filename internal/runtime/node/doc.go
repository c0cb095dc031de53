// Package node assembles a node from its steady clock, its links, its settings and its role's core. The networked
// runtime and the simulator both drive a Node.
//
// # Time
//
// A process reads the time of day once, at its start, and then counts elapsed time. This steady clock never steps. It
// slews toward the system clock while the two are close, and ignores it otherwise.
//
// Each message carries timestamps from which the receiver bounds the offset of the sender's clock. It drops the message
// unless that offset is proven to be within 250 ms. A wrong clock thus has the same effect as a partition, which every
// protocol already tolerates.
//
// A node adopts its system clock only by exiting, after which its supervisor restarts it. A node whose two clocks
// disagree asks all others for the time, and restarts if its system clock wins the vote (clock_vote.go). The PoPs'
// timestamps decide if they rule out one clock, by which a report arrived over 250 ms early or about 5 s late.
// Otherwise the nodes' system clocks decide.
package node
