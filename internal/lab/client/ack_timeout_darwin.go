package client

import (
	"net"
	"time"
)

// setAckTimeout does nothing on this system, so only a player's own timeouts end a connection.
func setAckTimeout(*net.TCPConn, time.Duration) {}
