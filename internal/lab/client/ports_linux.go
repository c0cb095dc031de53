package client

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// allowAllPorts sets the widest IP_LOCAL_PORT_RANGE, which Linux limits to the system's. Without the option, connect tries
// every even port before an odd one, which takes milliseconds from 14,000 connections to one address. Kernels before 6.8
// search in that order regardless.
func allowAllPorts(_, _ string, raw syscall.RawConn) error {
	portRange := uint32(65535<<16 | 1024)
	return raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, int(portRange))
	})
}
