package poller

import "golang.org/x/sys/unix"

// Event says that a descriptor can be read.
type Event = unix.Kevent_t

// Open returns the descriptor of a new poller.
func Open() (int, error) { return unix.Kqueue() }

func changeFilter(poller, descriptor int, flags uint16) error {
	_, err := unix.Kevent(poller, []Event{{Ident: uint64(descriptor), Filter: unix.EVFILT_READ, Flags: flags}}, nil, nil)
	return err
}

// Add makes poller report descriptor while it can be read.
func Add(poller, descriptor int) error { return changeFilter(poller, descriptor, unix.EV_ADD) }

// Remove undoes Add, as closing descriptor does.
func Remove(poller, descriptor int) { _ = changeFilter(poller, descriptor, unix.EV_DELETE) }

// ListReady fills events, and returns their number.
func ListReady(poller int, events []Event) int {
	count, _ := unix.Kevent(poller, nil, events, &unix.Timespec{})
	return max(count, 0)
}

// GetDescriptor returns the descriptor that event reports.
func GetDescriptor(event *Event) int { return int(event.Ident) }

// receiveBytes reads from a non-blocking socket.
func receiveBytes(descriptor int, buffer []byte) (int, error) { return unix.Read(descriptor, buffer) }

// SendBytes writes to a non-blocking socket.
func SendBytes(descriptor int, data []byte) (int, error) { return unix.Write(descriptor, data) }
