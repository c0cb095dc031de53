package poller

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Event says that a descriptor can be read.
type Event = unix.EpollEvent

// Open returns the descriptor of a new poller.
func Open() (int, error) { return unix.EpollCreate1(unix.EPOLL_CLOEXEC) }

// Add makes poller report descriptor while it can be read.
func Add(poller, descriptor int) error {
	return unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)})
}

// Remove undoes Add, as closing descriptor does.
func Remove(poller, descriptor int) { _ = unix.EpollCtl(poller, unix.EPOLL_CTL_DEL, descriptor, nil) }

// ListReady fills events, and returns their number.
func ListReady(poller int, events []Event) int {
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(poller), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return max(int(count), 0)
}

// GetDescriptor returns the descriptor that event reports.
func GetDescriptor(event *Event) int { return int(event.Fd) }

// receiveBytes reads from a non-blocking socket.
func receiveBytes(descriptor int, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

// SendBytes writes to a non-blocking socket.
func SendBytes(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

// transferBytes makes a call that never waits, so it need not tell the scheduler.
func transferBytes(call uintptr, descriptor int, buffer []byte, flags uintptr) (int, error) {
	length, _, errno := unix.RawSyscall6(call, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(length), nil
}
