// Package popagent is the role that escrows the headroom of PoPs, prices their capacity and forwards their meters.
//
// # The promise
//
// A PoP advertises how many viewers, and optionally how much bitrate, may arrive in a sliding 10 s admission window. An
// edge sends a viewer there only with an admission token, which it gets from the PoP's agent in advance. The agent
// grants a token only if every window in which the viewer could land has room for it.
//
// # Tokens
//
// An edge reports its cumulative use of tokens, and the reply is a new cumulative limit with a short lifetime. Lost,
// repeated and reordered messages are therefore harmless. A used token counts in each window in which it could land
// (window.go). A token that an edge may still use counts in all windows (tokens.go).
//
//	edge                                   agent
//	 |-- TokenRequests: used 40, demand 9 -->|  counts the newly used tokens by window
//	 |<-- TokenGrants: limit 55, for 1.5 s --|  15 tokens are outstanding
//
// # Adverts
//
// The agent keeps each PoP's limit as a function of the window's start, up to a horizon (advert.go). It has three sources.
//
//   - A periodic advert takes effect 4 s after the PoP makes it, whether or not it is delivered. The horizon is thus
//     under 4 s ahead, and a lost report counts as a limit of 0 (periodic.go).
//   - An offer has a lifetime, which is the horizon. It replaces the previous one at a time that the agent names in its
//     acknowledgement, so a lost or late report changes nothing (offer.go).
//   - A declared headroom is in the deployment file, and has no horizon (lease.go).
//
// # One grantor
//
// Agents store nothing, and a PoP has two of them. Before a process grants, it waits until all tokens of any other
// process have left every window. This wait is its takeover. A process that was out of contact for long enough that
// another could have completed a takeover starts one again.
//
// A PoP that reports selects the grantor: each report names the primary or the standby, and goes to one process of that
// name. For a declared headroom, each edge leases a fixed share to one process. An agent that no edge reaches, or that a
// newer process of its name has replaced, answers reports with an error, so that its PoPs fail over (availability.go).
//
// # Inheritance
//
// A process needs no takeover if it inherits the grantor's state, because it then continues as if that one had been paused.
//
//	grantor                            peer                         witness
//	 |-- AgentMirror: state, reservation ->|                            |
//	 |<-- AgentMirrorAck ------------------|                            |
//	 x                                     |-- WitnessQuery: term ----->|  the first claimant of a term wins
//	                                       |<-- WitnessReply: winner ---|
//
// The grantor keeps to the reservation of every mirror that the peer may hold, and stops when the oldest expires (mirror.go).
// It is free again once the peer has stored a mirror without the PoP, or once it has won the term itself (witness.go). The
// peer inherits a term that it wins, or a PoP that the grantor has released, and counts the reservation as spent (inherit.go).
// A term names its three processes by incarnation, so no restart, duplicate or old disk can decide it twice.
//
// # Changes of the grantor
//
// A takeover lasts about 17 s, or 23 s for offers with a lifetime of 10 s.
//
// If new settings give an agent the role that the PoP's other agent had, or add it to a declared PoP, it grants nothing
// until that one has those settings too, or is taken from the PoP. After the loss of its disk, it needs that
// confirmation again. A starting agent may have an old disk, so it grants once a majority of the ledgers has its
// settings version, or the other agent's heartbeat shows the other role.
//
// Each edge that uses a declared PoP owns a fixed share of its headroom, and leases that share to one agent process at
// a time. No partition can make the shares add up to more than the whole. The share of a dead edge is unused from 4 s
// later, until the edge returns or is removed from the deployment. For the pools, each aggregator owns one share. Each token request
// names the headroom in the edge's settings, and an agent with older settings keeps to the lower figure. When the PoP's
// edges change, an agent's share rises only after the length of a takeover.
//
// Two processes with one edge's name can lease the same share to both agents. The agents list their leases in their
// heartbeats, and the later lease waits until the earlier has ended. An agent grants at most half of the headroom once
// it has not reached the other for 4 s, or while their settings give the PoP different edges.
package popagent
