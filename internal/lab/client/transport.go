package client

import (
	"cmp"
	"io"
	"net"

	"golang.org/x/sys/unix"

	"kiwara.example/steer/internal/runtime/poller"
)

// ErrWouldBlock is the result of a read after StopBlocking that finds no complete message.
var ErrWouldBlock = poller.ErrWouldBlock

// transport is a TCP connection that blocks until stopBlocking.
type transport struct {
	net.Conn
	// descriptor is valid while isNonblocking is set. It is -1 after Close.
	descriptor    int
	isNonblocking bool
	// isDrained saves the system call that would follow a short read.
	isDrained bool
}

// stopBlocking replaces the descriptor, because only closing it removes it from the runtime's poller.
func (t *transport) stopBlocking() error {
	raw, err := t.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { t.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := cmp.Or(controlErr, err); err != nil {
		return err
	}
	t.isNonblocking = true
	return t.Conn.Close()
}

func (t *transport) Read(buffer []byte) (int, error) {
	if !t.isNonblocking {
		return t.Conn.Read(buffer)
	}
	if t.isDrained {
		t.isDrained = false
		return 0, ErrWouldBlock
	}
	length, err := poller.ReadAvailable(t.descriptor, buffer)
	t.isDrained = length > 0 && length < len(buffer)
	return length, err
}

// Write after stopBlocking fails if data does not fit the kernel's buffer, which holds hundreds of reports.
func (t *transport) Write(data []byte) (int, error) {
	if !t.isNonblocking {
		return t.Conn.Write(data)
	}
	length, err := poller.SendBytes(t.descriptor, data)
	if length < len(data) {
		return max(length, 0), cmp.Or(err, io.ErrShortWrite)
	}
	return length, nil
}

func (t *transport) Close() error {
	if !t.isNonblocking {
		return t.Conn.Close()
	}
	descriptor := t.descriptor
	t.descriptor = -1
	return unix.Close(descriptor)
}
