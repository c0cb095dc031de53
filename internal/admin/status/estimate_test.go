package status

import (
	"math"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
)

// armShape describes an arm of sessions that last 100 s each.
type armShape struct{ sessionCount, stalledCount, statelessCount uint64 }

func (s armShape) build(firstID uint64) *experience.Arm {
	var arm experience.Arm
	for index := range s.sessionCount {
		for second := range 100 {
			arm.AddSession(&nodestatus.Session{
				ID: firstID + index, BitrateKbps: 3000, IsStalled: index < s.stalledCount && second < 20, HasState: index < s.sessionCount-s.statelessCount,
			}, 8000)
		}
	}
	return &arm
}

func TestStallsAllowAConclusionOnlyOnEnoughSessions(t *testing.T) {
	for _, c := range []struct {
		steered, unsteered armShape
		expected           string
	}{
		{armShape{2000, 0, 0}, armShape{2000, 40, 0}, "lower when steered"},
		{armShape{2000, 40, 0}, armShape{2000, 5, 0}, "higher when steered"},
		// 40 stalled seconds are two sessions, not 40 samples.
		{armShape{2000, 0, 0}, armShape{2000, 2, 0}, "no conclusion: the interval includes 0"},
		// A canary of this size has no stalled session in most runs.
		{armShape{100, 0, 0}, armShape{10000, 40, 0}, "no conclusion: the interval includes 0"},
		{armShape{2000, 0, 0}, armShape{2000, 0, 0}, "no conclusion: no session has stalled"},
		{armShape{20, 0, 0}, armShape{2000, 1000, 0}, "no conclusion: an arm has under 30 sessions that report it"},
		{armShape{2000, 0, 1200}, armShape{2000, 400, 1200}, "no conclusion: under half of an arm's viewer time reports it"},
	} {
		figures := CompareArms(c.steered.build(0), c.unsteered.build(1<<32))
		if actual := figures[0].FormatConclusion(); actual != c.expected {
			t.Errorf("%+v against %+v: %q, expected %q", c.steered, c.unsteered, actual, c.expected)
		}
		if figures[1].Conclusion != ConclusionNone || figures[2].Conclusion != ConclusionNone {
			t.Errorf("equal bitrates and costs gave %+v", figures[1:])
		}
	}
}

func TestSessionOfSeveralEdgesCountsOnce(t *testing.T) {
	for _, count := range []uint64{50, 2000, 20_000} {
		var arm experience.Arm
		for _, firstID := range []uint64{0, count / 2} {
			arm.AddSample(armShape{sessionCount: count}.build(firstID).Encode(), 1)
		}
		if actual := CompareArms(&arm, &arm)[0].Steered.SessionCount; math.Abs(float64(actual)/(1.5*float64(count))-1) > 0.1 {
			t.Errorf("%d sessions, expected about %d", actual, count*3/2)
		}
	}
}

func TestComparisonOfAnEarlierReleaseKeepsItsFigures(t *testing.T) {
	f := newFixture(t)
	f.setSteering(t, config.Steering{Mode: config.ModeCanary, CanaryShare: 0.5})
	f.setSteeredArm(&message.Headcount{ViewerCount: 100})
	stored := Comparison{
		Mode: config.ModeCanary, CanaryShare: 0.5, ChangeRank: findSteeringRank(f.Settings),
		Since: f.Now.Time().Add(-time.Hour), Until: f.Now.Time().Add(-time.Minute), Steered: Outcome{ViewerHours: 7},
	}
	f.monitor.MergeComparisons([]Comparison{stored})
	cluster := f.advanceSeconds(37)
	if earlier := cluster.EarlierComparisons; len(earlier) != 1 || earlier[0].Steered.ViewerHours != 7 || cluster.Comparison.Steered.ViewerHours != 1 {
		t.Errorf("comparison %+v and earlier ones %+v, expected 1 and 7 viewer-hours", cluster.Comparison, earlier)
	}
}
