package client

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

func setAckTimeout(connection *net.TCPConn, timeout time.Duration) {
	raw, _ := connection.SyscallConn()
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}
