package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// loseLeader leaves two ledgers that confirm lines and cannot elect a leader, and returns the dead one.
func (s *logSender) loseLeader() *testLedger {
	s.runFor(15 * clock.Second)
	s.stopLedger(s.ledgers[0])
	s.stopLedger(s.ledgers[1])
	s.startLedger(s.ledgers[1])
	s.runFor(5 * clock.Second)
	if s.findLeader() != nil {
		s.t.Fatal("the ledgers have a leader")
	}
	return s.ledgers[0]
}

func (s *logSender) deliverFreshLine(byteCount int64) bool {
	return s.deliver(linesample.Key{Window: s.getWindow()}, []linesample.Line{{Hash: s.random.Uint64(), ByteCount: byteCount}}, 2*clock.Second)
}

func TestConfirmedLineCountsAfterAnyTimeWithoutALeader(t *testing.T) {
	for _, windowCount := range []clock.Millis{50, 1100} {
		t.Run(fmt.Sprint(windowCount), func(t *testing.T) {
			t.Parallel()
			s := newLogSender(t, 1, 10*time.Second)
			// The increase of a counter is divided among the outage's windows, which displace the earlier ones.
			metered := &s.pops[roletest.BravoPop]
			metered.isSilent, metered.byteCount = false, 0
			s.runFor(15 * clock.Second)
			metered.byteCount += 1000
			s.runFor(15 * clock.Second)
			isConfirmed := s.deliverFreshLine(100)
			dead := s.loseLeader()
			window := s.getWindow()
			if !isConfirmed || !s.deliverFreshLine(7) {
				t.Fatal("a line was not confirmed")
			}
			s.restartEdge()
			for range windowCount {
				metered.byteCount += 1000
				s.runFor(10 * clock.Second)
			}
			// The ledger that lacks the second line gets it only long after it leads.
			s.startLedger(dead)
			afterStep := s.afterStep
			s.afterStep = func() {
				afterStep()
				s.packets = slices.DeleteFunc(s.packets, func(p packet) bool {
					_, isChanges := p.payload.(*message.LogChanges)
					return isChanges
				})
			}
			s.forceLeader(dead)
			s.runFor(2 * clock.Minute)
			s.afterStep = afterStep
			s.runFor(30 * clock.Second)
			s.requireReportedBytes(metered.byteCount + 107)
			if !s.deliverFreshLine(1) || !s.publisher.IsClosed(s.settings.Topology, window) {
				t.Error("the ledgers have not closed the line's window")
			}
		})
	}
}

// forceLeader cuts off each other leader until l leads.
func (s *logSender) forceLeader(l *testLedger) {
	for s.findLeader() == nil {
		s.runFor(step + 1)
	}
	for leader := s.findLeader(); leader != l; leader = s.findLeader() {
		clear(s.isCut)
		if leader != nil {
			s.isCut[leader.name] = true
		}
		s.runFor(clock.Second)
	}
	clear(s.isCut)
}

func TestLedgersWithoutALeaderRefuseWhatTheyCannotKeep(t *testing.T) {
	s := newLogSender(t, 1, 10*time.Second)
	dead := s.loseLeader()
	var confirmedCount int64
	for ; s.deliverFreshLine(1); confirmedCount++ {
		if confirmedCount > 60 {
			t.Fatalf("the ledgers keep %d windows", confirmedCount)
		}
		s.runFor(10 * clock.Second)
	}
	s.startLedger(dead)
	s.runFor(30 * clock.Second)
	if !s.deliverFreshLine(1) {
		t.Error("the line was not confirmed with a leader")
	}
	s.runFor(5 * clock.Second)
	// The edge has also sent the refused line again.
	s.requireReportedBytes(confirmedCount + 2)
}

func TestRefusedLinesOfACutOffSiteCountOnceAfterTheirRepeat(t *testing.T) {
	s := newLogSender(t, 1, time.Hour)
	s.runFor(15 * clock.Second)
	isolated := s.ledgers[0]
	s.isCut[isolated.name] = true
	s.runFor(10 * clock.Second)
	lines := []linesample.Line{{Hash: 1, ByteCount: 7, ArrivalRank: linesample.Unranked}}
	// An edge of the same site has former settings, and reaches only that ledger.
	var refused linesample.Set
	refused.AddDelivery(linesample.Key{Pop: roletest.AlphaPop}, lines)
	changes := refused.EncodeChanges(0)
	changes.Incarnation = 1
	for range 3 {
		isolated.core.Receive(s.now, s.edges[1].name, changes)
		s.runFor(clock.Second)
	}
	if !s.deliver(linesample.Key{Pop: roletest.BravoPop}, lines, 2*clock.Second) {
		t.Error("the repeat was not confirmed")
	}
	s.runFor(15 * clock.Second)
	clear(s.isCut)
	for range 15 {
		s.sendToLedgers(s.edges[1].name, changes)
		s.runFor(clock.Second)
	}
	s.requireReportedBytes(7)
}
