package loadtest

import (
	"fmt"
	"io"
	"math"
	"sync"
	"time"
)

const (
	terminalStatusInterval = time.Second
	logStatusInterval      = 10 * time.Second
	// eraseLine moves a terminal's cursor to the start of its line and clears the line.
	eraseLine = "\r\x1b[K"
	// A status line that wrapped could not be erased, so wrapping is off while it is written.
	disableWrap = "\x1b[?7l"
	enableWrap  = "\x1b[?7h"
)

// Display prints a run's events and its status line. A terminal gets one line that is rewritten each second, and any
// other output gets a new line every ten seconds. It is safe for concurrent use.
type Display struct {
	Output     io.Writer
	IsTerminal bool

	mutex        sync.Mutex
	lastInterval int64
	hasStatus    bool
}

func formatTime(at time.Duration) string {
	sign := " "
	seconds := int(at.Abs() / time.Second)
	if at < 0 {
		sign = "-"
		seconds++
	}
	return fmt.Sprintf("%s%d:%02d", sign, seconds/60, seconds%60)
}

// PrintEvent prints a line that stays.
func (d *Display) PrintEvent(at time.Duration, text string) {
	d.ClearStatus()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	fmt.Fprintf(d.Output, "%s  %s\n", formatTime(at), text)
}

// UpdateStatus prints the result of describe if a new status is due.
func (d *Display) UpdateStatus(at time.Duration, describe func() string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	interval := logStatusInterval
	format := "%s  %s\n"
	if d.IsTerminal {
		interval = terminalStatusInterval
		format = eraseLine + disableWrap + "%s  %s" + enableWrap
	}
	if current := int64(math.Floor(float64(at) / float64(interval))); current != d.lastInterval {
		d.lastInterval = current
		d.hasStatus = d.IsTerminal
		fmt.Fprintf(d.Output, format, formatTime(at), describe())
	}
}

// ClearStatus erases a terminal's status line.
func (d *Display) ClearStatus() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hasStatus {
		d.hasStatus = false
		fmt.Fprint(d.Output, eraseLine)
	}
}
