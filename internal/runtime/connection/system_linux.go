package connection

import "golang.org/x/sys/unix"

// maxUnsentBytes bounds the kernel's memory for a client that does not read.
const maxUnsentBytes = 32 << 10

func acceptNonblocking(listener int) (int, unix.Sockaddr, error) {
	return unix.Accept4(listener, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
}

// configureListener makes the kernel keep a connection until its first bytes arrive, and sets the options that connections
// inherit.
func configureListener(listener int) {
	_ = unix.SetsockoptInt(listener, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1)
	_ = unix.SetsockoptInt(listener, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
	_ = unix.SetsockoptInt(listener, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
}

// hasPeerClosed also sees a close that follows unread bytes.
func hasPeerClosed(descriptor int) bool {
	count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
	return count > 0
}
