package connection

import "golang.org/x/sys/unix"

// acceptNonblocking relies on the connection inheriting the listener's mode.
func acceptNonblocking(listener int) (int, unix.Sockaddr, error) { return unix.Accept(listener) }

func configureListener(listener int) {
	_ = unix.SetsockoptInt(listener, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
}

func hasPeerClosed(descriptor int) bool {
	states := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
	_, _ = unix.Poll(states, 0)
	return states[0].Revents&unix.POLLHUP != 0
}
