package poller

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// ErrWouldBlock is a timeout, because that is the only error after which a tls.Conn can be read again.
var ErrWouldBlock = os.ErrDeadlineExceeded

// ReadAvailable reads from a non-blocking socket as an io.Reader does. It returns ErrWouldBlock if there are no bytes.
func ReadAvailable(descriptor int, buffer []byte) (int, error) {
	length, err := receiveBytes(descriptor, buffer)
	switch {
	case length > 0:
		return length, nil
	case err == nil:
		return 0, io.EOF
	case errors.Is(err, unix.EAGAIN):
		return 0, ErrWouldBlock
	}
	return 0, err
}
