package edge

import (
	"testing"

	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/role"
)

func TestReviewsBeyondOneTicksPushesFollowInTheNext(t *testing.T) {
	const excessCount = 10
	f := newFixture(1)
	f.grantMoney()
	f.applyCeiling(t, 2000)
	for session := range uint64(minTickPushCount + excessCount) {
		report := f.buildPlayingReport(session + 1)
		report.Flags |= player.AcceptsPush
		f.exchange(report)
		_, s := f.edge.sessions.locate(session + 1)
		f.edge.scheduleReview(s, roletest.AlphaPop, f.now+1)
	}
	f.applyCeiling(t, f.edge.GetTopology().Channels[0].Ladder[0])
	for tick, expected := range []int{minTickPushCount, excessCount, 0} {
		f.advance(role.TickInterval)
		if count := len(f.edge.TakePushes()); count != expected {
			t.Errorf("tick %d has %d pushes, expected %d", tick, count, expected)
		}
	}
}
