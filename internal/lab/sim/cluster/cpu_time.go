package cluster

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"kiwara.example/steer/internal/runtime/clock"
)

// cpuMeter converts the real CPU time of a process's runs to virtual time. With a factor of 0 it reads no clock.
type cpuMeter struct {
	factor float64
	// startedAt is the thread's CPU time at the start of the run in progress, and 0 between runs.
	startedAt time.Duration
	// unpaid is the virtual time of earlier runs that did not add up to a Quantum.
	unpaid time.Duration
}

// measure calls run, and returns the whole quanta for which the process is busy.
func (m *cpuMeter) measure(run func()) clock.Millis {
	if m.factor == 0 {
		run()
		return 0
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	m.startedAt = readThreadTime()
	run()
	m.unpaid += m.readElapsed()
	m.startedAt = 0
	busy := m.unpaid.Truncate(Quantum.Duration())
	m.unpaid -= busy
	return clock.FromDuration(busy)
}

// readElapsed returns the virtual time that the run in progress has taken so far.
func (m *cpuMeter) readElapsed() time.Duration {
	if m.startedAt == 0 {
		return 0
	}
	return time.Duration(m.factor * float64(readThreadTime()-m.startedAt))
}

// runUncharged calls job, which a real process runs on another thread.
func (m *cpuMeter) runUncharged(job func()) {
	if m.startedAt == 0 {
		job()
		return
	}
	before := readThreadTime()
	job()
	m.startedAt += readThreadTime() - before
}

func readThreadTime() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading); err != nil {
		panic(err)
	}
	return time.Duration(reading.Nano())
}
