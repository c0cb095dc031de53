package client

import "syscall"

// allowAllPorts has nothing to configure on this system.
func allowAllPorts(string, string, syscall.RawConn) error { return nil }
