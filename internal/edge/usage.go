package edge

import (
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	usageInterval = clock.Second
	// An edge keeps stored lines for restored ledgers, and to send only those that change a sample. It forgets a window that has
	// been over for storedLogRetention, and unchanged for logSweepInterval.
	storedLogRetention = 2 * clock.Hour
	logSweepInterval   = 30 * clock.Second
)

// usageReporter tells the ledgers what the logs of declared PoPs show, and what each channel costs.
type usageReporter struct {
	logs linesample.Publisher
	// receiptSignal, unless nil, is closed at the next receipt.
	receiptSignal chan struct{}
	sentAt        clock.Millis
	// sweptVersion was the version of logs at sweptAt.
	sweptVersion uint64
	sweptAt      clock.Millis
	// loggedAtMs is the time of the newest line, by PoP index.
	loggedAtMs []int64
}

// CountLogLines counts as spend the lines of one request that have key. newestAt is the time of the newest, or 0. It returns
// the version that CheckLogLinesStored takes, which is 0 if they do not count.
func (e *Edge) CountLogLines(now clock.Millis, key linesample.Key, lines []linesample.Line, newestAt clock.Millis) (version uint64) {
	t := e.env.Settings.Topology
	e.usage.loggedAtMs = sliceutil.Extend(e.usage.loggedAtMs, int(key.Pop)+1)
	e.usage.loggedAtMs[key.Pop] = max(e.usage.loggedAtMs[key.Pop], int64(newestAt))
	// Any other PoP reports these bytes with its meter.
	if !t.Pops[key.Pop].IsDeclared || !key.IsOpen(now, t.Windows) || e.usage.logs.IsClosed(t, key.Window) {
		return 0
	}
	e.usage.logs.AddDelivery(key, lines)
	return e.usage.logs.GetVersion()
}

// IsLogTextHashed is linesample.Set.IsTextHashed for window. Until the ledgers have told that, it returns a channel that is closed
// when they may have.
func (e *Edge) IsLogTextHashed(now clock.Millis, window topology.BudgetWindow) (isTextHashed bool, changed <-chan struct{}) {
	if !e.usage.logs.HasMajorityReceipts(e.env.Settings.Topology) {
		e.usage.logs.PollLedgers(now)
		return false, e.requestLogReceipts(now)
	}
	return e.usage.logs.IsTextHashed(window), nil
}

// CheckLogLinesStored returns nil if a majority of the ledgers have stored the lines up to version, whose oldest window is
// firstWindow. Otherwise it returns a channel that is closed when that may have changed.
func (e *Edge) CheckLogLinesStored(now clock.Millis, version uint64, firstWindow topology.BudgetWindow) (changed <-chan struct{}) {
	logs, t := &e.usage.logs, e.env.Settings.Topology
	e.deleteExpiredLogs(now)
	if logs.FindStoredVersion(t) >= version && !logs.IsClosed(t, firstWindow) {
		return nil
	}
	return e.requestLogReceipts(now)
}

func (e *Edge) deleteExpiredLogs(now clock.Millis) {
	u, t := &e.usage, e.env.Settings.Topology
	u.logs.DeleteBefore(linesample.FindFirstRetainedWindow(now, t.Windows))
	if now-u.sweptAt >= logSweepInterval {
		u.logs.ForgetUnchanged(t.Windows.WindowAt(now-storedLogRetention), min(u.sweptVersion, u.logs.FindStoredVersion(t)))
		u.sweptAt, u.sweptVersion = now, u.logs.GetVersion()
	}
}

func (e *Edge) requestLogReceipts(now clock.Millis) <-chan struct{} {
	u := &e.usage
	u.logs.SendChanges(now, &e.env)
	if u.receiptSignal == nil {
		u.receiptSignal = make(chan struct{})
	}
	return u.receiptSignal
}

func (e *Edge) recordLogReceipt(from topology.NodeID, receipt *message.LogReceipt) {
	u := &e.usage
	u.logs.RecordReceipt(&e.env, from, receipt)
	if u.receiptSignal != nil {
		close(u.receiptSignal)
		u.receiptSignal = nil
	}
}

func (e *Edge) sendUsage(now clock.Millis) {
	u := &e.usage
	t := e.env.Settings.Topology
	e.deleteExpiredLogs(now)
	u.logs.SendChanges(now, &e.env)
	if now-u.sentAt < usageInterval {
		return
	}
	u.sentAt = now
	// The cost of a single channel is taken too, so that it is not sent once a second one is appended.
	if usage := e.channels.takeUsage(); len(t.Channels) > 1 {
		e.sendToLedgers(usage)
	}
}

func (e *Edge) sendToLedgers(payload proto.Message) {
	for _, ledger := range e.env.Settings.Topology.ListNodes(config.RoleLedger) {
		e.env.Send(ledger, payload)
	}
}
