// Package connection serves an edge's public address: many mostly idle connections, each of which sends a small
// request or WebSocket message every few seconds.
//
//	accept ─▶ backlog ─▶ handshake ─▶ event loop ──any other request──▶ net/http
//	          (newest     (one per       ▲                                 │
//	           first)      processor)    └────────WebSocket upgrade────────┘
//
// A handshake costs as much as 20 to 100 requests, so a burst of them is the one load that can stop an edge. The
// backlog holds only a descriptor for each waiting client, serves the newest first, and drops a client that has given
// up before it signs anything. Every handshake that starts therefore has a client that still waits for it.
//
// An event loop reads all its ready connections once per tick and gives them to its Handler as one batch, so it needs
// neither a goroutine nor a buffer for each. It never waits for a client: one that does not read its replies is closed.
//
// A server at its limit evicts the connections that have been silent longest (idle.go). If it stays there it is full, and beyond a margin
// it keeps no further player. It still accepts connections, because only a request shows whose they are (capacity.go).
//
// The loop is not a second HTTP server. It takes only a request that arrives whole and uses no optional syntax. At the
// first request that is anything else, the connection goes to net/http with those bytes unread, and so does HTTP/2.
// Every HTTP error, limit and protocol feature is therefore net/http's.
package connection
