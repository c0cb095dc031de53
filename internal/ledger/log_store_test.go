package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/durable"
)

// logSender is a CDN that repeats each delivery until it is confirmed, and the edge that takes it.
type logSender struct {
	*world
	env       role.Environment
	publisher *linesample.Publisher
}

func newLogSender(t *testing.T, seed uint64, window time.Duration) *logSender {
	options := meterOptions
	options.seed, options.window, options.arePopsSilent = seed, window, true
	s := &logSender{world: newWorld(t, options)}
	s.viewers = nil
	s.restartEdge()
	s.afterStep = func() {
		s.packets = slices.DeleteFunc(s.packets, func(p packet) bool {
			receipt, isReceipt := p.payload.(*message.LogReceipt)
			if isReceipt && p.to == s.env.Self {
				s.publisher.RecordReceipt(&s.env, p.from, receipt)
			}
			return isReceipt && p.to == s.env.Self
		})
		s.publisher.SendChanges(s.now, &s.env)
	}
	return s
}

func (s *logSender) restartEdge() {
	s.env = s.newEnvironment(s.edges[0].name, s.now)
	s.publisher = &linesample.Publisher{}
}

func (s *logSender) runFor(duration clock.Millis) { s.runUntil((s.now + duration - origin).Seconds()) }

// deliver reports whether the lines were confirmed within timeout.
func (s *logSender) deliver(key linesample.Key, lines []linesample.Line, timeout clock.Millis) bool {
	s.publisher.AddDelivery(key, lines)
	isStored := func() bool { return s.publisher.FindStoredVersion(s.settings.Topology) >= s.publisher.GetVersion() }
	for deadline := s.now + timeout; !isStored() && s.now < deadline; {
		s.runFor(step + 1)
	}
	return isStored()
}

func (s *logSender) requireReportedBytes(expected int64) {
	s.t.Helper()
	var actual int64
	for _, period := range s.findLeader().core.ListSpendPeriods(origin, s.now) {
		for _, byteCount := range period.ProviderBytes {
			actual += byteCount
		}
	}
	if actual != expected {
		s.t.Errorf("the spend has %d bytes, expected %d", actual, expected)
	}
}

func (s *logSender) losePower(l *testLedger) {
	remains := l.disk.CopyAfterPowerLoss(s.random.Uint64())
	s.stopLedger(l)
	l.disk = remains
}

func TestConfirmedLinesCountOnceThroughTheLossOfEdgesAndLedgers(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newLogSender(t, seed, time.Hour)
			s.lossRatio, s.maxDelay = 0.1, 100
			var expected int64
			for range 25 {
				lines := make([]linesample.Line, 1+s.random.IntN(3000))
				for index := range lines {
					lines[index] = linesample.Line{Hash: s.random.Uint64(), ByteCount: 1 + s.random.Int64N(1000)}
					expected += lines[index].ByteCount
				}
				key := linesample.Key{Pop: topology.PopID(s.random.IntN(len(s.pops)))}
				absent := s.ledgers[s.random.IntN(len(s.ledgers))]
				s.losePower(absent)
				for !s.deliver(key, lines, clock.Millis(s.random.IntN(3000))) {
					s.restartEdge()
				}
				s.restartEdge()
				// The ledger that returns has missed the lines, and one that has confirmed them loses its power or its file.
				for _, l := range s.ledgers {
					if l != absent && s.random.IntN(2) == 0 {
						s.losePower(l)
						s.startLedger(l)
					}
				}
				s.startLedger(absent)
				if l := s.ledgers[s.random.IntN(len(s.ledgers))]; s.random.IntN(4) == 0 {
					s.stopLedger(l)
					require.NoError(t, l.disk.RemoveAll("data/samples.log"))
					s.startLedger(l)
					s.runFor(15 * clock.Second)
				}
			}
			s.lossRatio = 0
			s.runFor(15 * clock.Second)
			s.requireReportedBytes(expected)
		})
	}
}

func TestLinesAreNotConfirmedWithoutAMajorityOfDisks(t *testing.T) {
	s := newLogSender(t, 1, time.Hour)
	lines := []linesample.Line{{Hash: 1, ByteCount: 7}}
	s.stopLedger(s.ledgers[0])
	s.isCut[s.ledgers[1].name] = true
	if s.deliver(linesample.Key{}, lines, 10*clock.Second) {
		t.Error("a line was confirmed by one of three ledgers")
	}
	clear(s.isCut)
	if !s.deliver(linesample.Key{}, lines, 2*clock.Second) {
		t.Error("a line was not confirmed by two of three ledgers")
	}
	s.runFor(10 * clock.Second)
	s.requireReportedBytes(7)
}

func TestLineOfAWindowThatIsAboutToCloseCounts(t *testing.T) {
	s := newLogSender(t, 1, 10*time.Second)
	for s.now < origin || (linesample.Key{}).IsOpen(s.now+clock.Second, s.settings.Topology.Windows) {
		s.runFor(step + 1)
	}
	s.stopLedger(s.findLeader())
	if !s.deliver(linesample.Key{}, []linesample.Line{{Hash: 1, ByteCount: 7}}, clock.Second) {
		t.Error("the line was not confirmed")
	}
	s.runFor(10 * clock.Second)
	s.requireReportedBytes(7)
}

const samplesPath = "data/samples.log"

// flipSampleBit damages the frame of the samples file of l that has the given index among those with samples.
func flipSampleBit(t *testing.T, l *testLedger, frameIndex int) {
	content, err := durable.ReadFile(l.disk, samplesPath)
	require.NoError(t, err)
	frames, err := durable.SplitFrames(content)
	require.NoError(t, err)
	frames = slices.DeleteFunc(frames, func(frame []byte) bool {
		var changes message.LogChanges
		_, err := durable.ParseFrame(frame, &changes)
		return err != nil || len(changes.Samples) == 0
	})
	frames[frameIndex][durable.FrameHeaderSize] ^= 1
	require.NoError(t, durable.WriteFile(l.disk, samplesPath, content))
}

func TestDamagedSamplesOfEveryLedgerAreRepaired(t *testing.T) {
	for _, isRunning := range []bool{true, false} {
		s := newLogSender(t, 1, time.Hour)
		deliverLine := func(index int) {
			if !s.deliver(linesample.Key{}, []linesample.Line{{Hash: uint64(index), ByteCount: 1 << index}}, 10*clock.Second) {
				t.Fatalf("line %d was not confirmed", index)
			}
			s.runFor(12 * clock.Second)
		}
		for index := range s.ledgers {
			deliverLine(index)
		}
		s.restartEdge()
		for index, l := range s.ledgers {
			if isRunning {
				flipSampleBit(t, l, 0)
			} else {
				s.stopLedger(l)
				flipSampleBit(t, l, index)
			}
		}
		s.runFor(5 * clock.Second)
		for _, l := range s.ledgers {
			if isRunning {
				s.stopLedger(l)
			}
			s.startLedger(l)
		}
		deliverLine(len(s.ledgers))
		s.requireReportedBytes(1<<(len(s.ledgers)+1) - 1)
	}
}
