package httpapi

import (
	"net/http"
	"time"

	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/connection"
)

// moduleDownloadIdleTimeout is the time for which the connection that fetched the module waits for a first poll.
const moduleDownloadIdleTimeout = 10 * time.Second

// admitConnection reports whether the edge keeps the player's connection c. If not, it has c closed after the response.
func admitConnection(writer http.ResponseWriter, c *connection.Conn) bool {
	isAdmitted := c.Admit()
	if !isAdmitted {
		writer.Header().Set("Connection", "close")
	}
	return isAdmitted
}

// applyConnectionLimits decides how long the edge keeps c after the reply to p. A player that it cannot keep goes to a peer if
// hasBetterPeer is set.
func applyConnectionLimits(writer http.ResponseWriter, c *connection.Conn, target reloadTarget, p *polling.Poll, hasBetterPeer bool) {
	if !admitConnection(writer, c) {
		p.UsePeer = p.UsePeer || hasBetterPeer
	}
	// A proxy's connection is shared by many clients, and is the proxy's to close.
	if p.State.Kind == player.Module && !target.isProxied {
		// A browser keeps this connection for minutes beside the module's WebSocket. A module without one polls again after a TTL.
		c.SetIdleTimeout(2 * p.TTL.Duration())
	}
}
