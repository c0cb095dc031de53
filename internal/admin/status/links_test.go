package status

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/message"
)

func TestLinkDiagnosis(t *testing.T) {
	// A step gives the first ISP's viewers on two providers, and the troubled ones of both ISPs.
	type step struct {
		seconds                          int
		viewers, troubled, otherTroubled [2]uint32
		expected                         []string
	}
	all := [2]uint32{100, 100}
	for name, steps := range map[string][]step{
		"a link stays impaired until its viewers are intact": {
			{seconds: 5, viewers: all, troubled: [2]uint32{90, 0}, expected: []string{"peering alpha"}},
			{seconds: 300, viewers: [2]uint32{0, 200}, expected: []string{"peering alpha"}},
			{seconds: 30, viewers: all},
		},
		"a second provider's fault is not blamed on the ISP": {
			{seconds: 5, viewers: all, troubled: [2]uint32{90, 0}, expected: []string{"peering alpha"}},
			{seconds: 10, viewers: all, troubled: all, expected: []string{"peering alpha", "isp_slow bravo"}},
		},
		"congestion of another provider is no fault of the last mile": {
			{seconds: 5, viewers: all, troubled: [2]uint32{35, 38}, otherTroubled: [2]uint32{0, 20}},
			{seconds: 1, viewers: all, troubled: [2]uint32{90, 38}, otherTroubled: [2]uint32{0, 20}, expected: []string{"peering alpha"}},
		},
		"trouble on all links at once is the last mile": {{seconds: 10, viewers: all, troubled: [2]uint32{80, 50}, expected: []string{"last_mile "}}},
		"trouble of all ISPs is not peering":            {{seconds: 5, viewers: all, troubled: [2]uint32{90, 0}, otherTroubled: [2]uint32{80, 0}}},
	} {
		f := newFixture(t)
		padCounts := func(counts [2]uint32) []uint32 {
			return append(counts[:], make([]uint32, len(f.Settings.Topology.Deployment.Providers)-2)...)
		}
		for index, s := range steps {
			f.getFirstStatus(config.RoleController).Shards = []*message.ShardStatus{{Leading: true, Links: []*message.IspLinks{
				{Isp: 0, ViewerCount: 200, LinkViewers: padCounts(s.viewers), TroubledViewers: padCounts(s.troubled)},
				{Isp: 1, ViewerCount: 200, LinkViewers: padCounts(all), TroubledViewers: padCounts(s.otherTroubled)},
			}}}
			var actual []string
			for _, finding := range f.advanceSeconds(s.seconds).Findings {
				if slices.Contains([]FindingKind{kindPeering, kindLastMile, kindISPSlow}, finding.Kind) && finding.ResolvedAt.IsZero() {
					actual = append(actual, string(finding.Kind)+" "+finding.Subject)
				}
			}
			if !slices.Equal(actual, s.expected) {
				t.Errorf("%s, step %d: findings %q, expected %q", name, index, actual, s.expected)
			}
		}
	}
}

func TestUndiagnosedISPsThatShareAFaultDoNotHideItsSlowdown(t *testing.T) {
	var isps []*ispEvidence
	for index, kbps := range []uint32{3000, 3000, 3000, 10_000, 10_000, 10_000} {
		isps = append(isps, &ispEvidence{
			member: Member{Name: fmt.Sprint("isp", index)}, IspLinks: &message.IspLinks{LinkViewers: []uint32{uint32(12 - 2*index)}, DownloadKbps: []uint32{kbps}},
			baseline: &ispBaseline{logRates: []movingMean{{mean: math.Log(10_000), count: baselineSeconds}}},
		})
	}
	var tracker linkTracker
	tracker.set(impairmentKey{isp: "isp0"}, &impairment{kind: kindLastMile})
	tracker.addSlowdowns(isps, 0, "alpha")
	if actual, expected := isps[0].slowdown/isps[0].slowdownViewers, math.Log(10.0/3); math.Abs(actual-expected) > 0.01 {
		t.Errorf("the slowdown is %.2f, expected %.2f", actual, expected)
	}
}
