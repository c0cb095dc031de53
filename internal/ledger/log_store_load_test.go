package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/durable"
)

// logPool is many edges that take the lines of popCount PoPs.
type logPool struct {
	*logSender
	environments []role.Environment
	publishers   []linesample.Publisher
	popCount     topology.PopID
	// expected has every line of the first PoP.
	expected linesample.Set
	// sentCount is the number of lines in all messages to the ledgers.
	lineCount, sentCount int
}

func newLogPool(t *testing.T, seed uint64, edgeCount int) *logPool {
	p := &logPool{logSender: newLogSender(t, seed, time.Hour), popCount: 1, publishers: make([]linesample.Publisher, edgeCount)}
	for range edgeCount {
		p.environments = append(p.environments, p.newEnvironment(p.env.Self, p.now))
	}
	p.beforeSend = func(payload proto.Message) {
		changes, _ := payload.(*message.LogChanges)
		for _, sample := range changes.GetSamples() {
			p.sentCount += len(sample.Lines.GetHashes())
		}
	}
	p.afterStep = func() {
		p.packets = slices.DeleteFunc(p.packets, func(sent packet) bool {
			receipt, isReceipt := sent.payload.(*message.LogReceipt)
			isReceipt = isReceipt && sent.to == p.env.Self
			for index := range p.publishers {
				if isReceipt {
					p.publishers[index].RecordReceipt(&p.environments[index], sent.from, receipt)
				}
			}
			return isReceipt
		})
		for index := range p.publishers {
			p.publishers[index].SendChanges(p.now, &p.environments[index])
		}
	}
	p.runFor(10 * clock.Second)
	return p
}

// postForOneSecond gives each edge in turn a body of lineCount lines for each PoP.
func (p *logPool) postForOneSecond(lineCount int) {
	for index := range p.publishers {
		for pop := range p.popCount {
			lines := make([]linesample.Line, lineCount)
			for index := range lines {
				lines[index] = linesample.Line{Hash: p.random.Uint64(), ByteCount: 500_000 + p.random.Int64N(500_000), ArrivalRank: linesample.Unranked}
			}
			p.publishers[index].AddDelivery(linesample.Key{Pop: pop}, lines)
			if pop == 0 {
				p.expected.AddDelivery(linesample.Key{}, lines)
			}
			p.lineCount += lineCount
		}
		if index%4 == 3 {
			p.runFor(4 * clock.Second / clock.Millis(len(p.publishers)))
		}
	}
}

// listSampledHashes returns the lines of the first PoP that a set with the given frames keeps.
func listSampledHashes(frames []*message.LogChanges) (hashes []uint64) {
	var sample linesample.Sample
	for _, frame := range frames {
		for _, encoded := range frame.Samples {
			for index, hash := range encoded.Lines.GetHashes() {
				if encoded.Pop == 0 {
					sample.AddLine(linesample.Line{Hash: hash, ByteCount: encoded.Lines.ByteCounts[index]})
				}
			}
		}
	}
	for _, line := range sample.ListLines() {
		hashes = append(hashes, line.Hash)
	}
	slices.Sort(hashes)
	return hashes
}

// requireWholeSamples compares the file of each running ledger with the sample of all lines.
func (p *logPool) requireWholeSamples() {
	p.t.Helper()
	var frames []*message.LogChanges
	for version := uint64(0); version < p.expected.GetVersion(); version = frames[len(frames)-1].Version {
		frames = append(frames, p.expected.EncodeChanges(version))
	}
	expected := listSampledHashes(frames)
	for _, l := range p.ledgers {
		if l.core == nil {
			continue
		}
		content, err := durable.ReadFile(l.disk, samplesPath)
		require.NoError(p.t, err)
		encodedFrames, err := durable.SplitFrames(content)
		require.NoError(p.t, err)
		frames = nil
		for _, frame := range encodedFrames {
			frames = append(frames, &message.LogChanges{})
			_, err := durable.ParseFrame(frame, frames[len(frames)-1])
			require.NoError(p.t, err)
		}
		if !slices.Equal(listSampledHashes(frames), expected) {
			p.t.Errorf("%s has another sample than that of all lines", l.name)
		}
	}
}

func TestLedgersGetFewOfTheLinesAtAWindowsStart(t *testing.T) {
	p := newLogPool(t, 1, 40)
	p.popCount = 12
	p.postForOneSecond(1000)
	p.postForOneSecond(1000)
	p.lineCount, p.sentCount = 0, 0
	for range 8 {
		p.postForOneSecond(1000)
	}
	// Each edge's own sample takes nearly every line.
	if share := float64(p.sentCount) / float64(len(p.ledgers)*p.lineCount); share > 0.09 {
		t.Errorf("a ledger got %.2f entries for each line, expected at most 0.09", share)
	}
	p.runFor(15 * clock.Second)
	p.requireWholeSamples()
}

func TestThresholdsCostNoLineOfALedgerThatLosesItsSamples(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := newLogPool(t, seed, 8)
			p.lossRatio, p.maxDelay = 0.1, 100
			for range 12 {
				p.postForOneSecond(2000)
				l := p.ledgers[p.random.IntN(len(p.ledgers))]
				p.losePower(l)
				if p.random.IntN(2) == 0 {
					require.NoError(t, l.disk.RemoveAll(samplesPath))
				}
				p.startLedger(l)
			}
			p.lossRatio = 0
			p.runFor(30 * clock.Second)
			p.requireWholeSamples()
			p.requireReportedBytes(p.expected.SumBytes()[linesample.Key{}])
		})
	}
}

func TestLedgerRefusesChangesThatOmitLinesWhichItNeeds(t *testing.T) {
	s := newLogSender(t, 1, time.Hour)
	s.runFor(10 * clock.Second)
	s.stopLedger(s.ledgers[0])
	s.isCut[s.ledgers[1].name] = true
	// This threshold is that of lines which the ledger had not stored when it lost its power.
	s.publisher.RecordReceipt(&s.env, s.ledgers[2].name, &message.LogReceipt{
		Incarnation: s.env.Incarnation, Thresholds: []*message.LogSample{{LineThreshold: 1e30, DeliveryThreshold: 1e30}},
	})
	s.deliver(linesample.Key{}, []linesample.Line{{Hash: 1 << 60, ByteCount: 7}}, 5*clock.Second)
	s.restartEdge()
	clear(s.isCut)
	s.runFor(15 * clock.Second)
	s.requireReportedBytes(7)
}

func TestLedgersExchangeABurstOfLinesWhoseEdgeIsLost(t *testing.T) {
	p := newLogPool(t, 1, 8)
	p.popCount = 12
	absent := p.findLeader()
	p.isCut[absent.name] = true
	for range 3 {
		p.postForOneSecond(2000)
	}
	p.runFor(3 * clock.Second)
	p.publishers = nil
	clear(p.isCut)
	p.runFor(12 * clock.Second)
	p.requireWholeSamples()
}
