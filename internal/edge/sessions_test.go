package edge

import (
	"math/rand/v2"
	"testing"

	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestSessionTableAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table := newSessionTable(7)
	expected := map[uint64]clock.Millis{}
	for step := clock.Millis(1); step < 200_000; step++ {
		id := random.Uint64N(5000)
		s := table.findOrCreate(id)
		if s.id != id || s.reportedAt != expected[id] {
			t.Fatalf("step %d: session %d has time %d, expected session %d with %d", step, s.id, s.reportedAt, id, expected[id])
		}
		if random.IntN(3) == 0 {
			table.remove(s)
			delete(expected, id)
		} else {
			s.reportedAt = step
			expected[id] = step
		}
	}
	if table.count != len(expected) || table.slotCount > 5000 {
		t.Errorf("%d sessions in %d slots, expected %d in at most 5000", table.count, table.slotCount, len(expected))
	}
}

// BenchmarkHandleReports measures one report of a million sessions, which arrive in random order.
func BenchmarkHandleReports(b *testing.B) {
	const (
		sessionCount = 1 << 20
		batchLength  = 1024
	)
	f := newFixture(1)
	f.grantMoney()
	random := rand.New(rand.NewPCG(1, 2))
	reports := make([]player.Report, batchLength)
	directives := make([]player.Directive, batchLength)
	handleBatch := func(selectSession func() uint64) {
		for index := range reports {
			reports[index] = f.buildPlayingReport(selectSession())
		}
		f.edge.HandleReports(f.now, reports, directives)
		f.edge.forwarder.Tick(f.now)
		*f.outbox = roletest.Outbox{}
	}
	for next := uint64(0); next < sessionCount; {
		handleBatch(func() uint64 { next++; return next - 1 })
	}
	for b.Loop() {
		handleBatch(func() uint64 { return random.Uint64N(sessionCount) })
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/batchLength, "ns/report")
}
