// Package poller has the system calls of an event loop. None of them waits.
package poller
