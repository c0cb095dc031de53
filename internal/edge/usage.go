package edge

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	usageInterval = clock.Second
	// Every repeatPeriod-th message has one whole sample, for a ledger that has restarted or missed a message.
	repeatPeriod = 5
)

// usageReporter tells the ledgers what the logs of declared PoPs show, and what each channel costs.
type usageReporter struct {
	// samples has the values of sampleByKey in a deterministic order.
	samples     []*logSample
	sampleByKey map[linesample.Key]*logSample
	sentAt      clock.Millis
	sentCount   int
}

type logSample struct {
	linesample.Key
	linesample.Total
}

// CountLogLines counts as spend the lines of one request that have key.
func (e *Edge) CountLogLines(now clock.Millis, key linesample.Key, lines []linesample.Line) {
	t := e.env.Settings.Topology
	// Any other PoP reports these bytes with its meter.
	if !t.Pops[key.Pop].IsDeclared || !key.IsOpen(now, t.Windows) {
		return
	}
	sample := e.usage.sampleByKey[key]
	if sample == nil {
		sample = &logSample{Key: key}
		e.usage.sampleByKey[key] = sample
		e.usage.samples = append(e.usage.samples, sample)
	}
	sample.AddDelivery(lines)
}

func (e *Edge) sendUsage(now clock.Millis) {
	u := &e.usage
	t := e.env.Settings.Topology
	if now-u.sentAt < usageInterval {
		return
	}
	u.sentAt = now
	u.sentCount++
	u.samples = slices.DeleteFunc(u.samples, func(sample *logSample) bool {
		if sample.IsOpen(now, t.Windows) {
			return false
		}
		delete(u.sampleByKey, sample.Key)
		return true
	})
	// The cost of a single channel is taken too, so that it is not sent once a second one is appended.
	if usage := e.channels.takeUsage(); len(t.Channels) > 1 {
		e.sendToLedgers(usage)
	}
	for index, sample := range u.samples {
		isWhole := u.sentCount%(repeatPeriod*len(u.samples)) == repeatPeriod*index
		if encoded := sample.TakeMessage(sample.Key, isWhole); encoded != nil {
			e.sendToLedgers(encoded)
		}
	}
}

func (e *Edge) sendToLedgers(payload proto.Message) {
	for _, ledger := range e.env.Settings.Topology.ListNodes(config.RoleLedger) {
		e.env.Send(ledger, payload)
	}
}
