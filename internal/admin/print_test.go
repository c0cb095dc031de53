package admin

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/status"
)

func TestSpendCSVKeepsFormulasAndSeparatorsAsText(t *testing.T) {
	start := time.Date(2030, 1, 1, 20, 0, 0, 0, time.UTC)
	var output strings.Builder
	PrintSpendCSV(&output, []SpendRow{
		{start, start.Add(time.Hour), `=HYPERLINK("x",1)`, "premium", 1_500_000_000, 0.012},
		{start, start.Add(time.Hour), "a-b", "standard", 1, 0.000001},
	})
	const expected = `window_start,window_end,provider,tier,bytes,dollars
2030-01-01T20:00:00Z,2030-01-01T21:00:00Z,"'=HYPERLINK(""x"",1)",premium,1500000000,0.012000
2030-01-01T20:00:00Z,2030-01-01T21:00:00Z,a-b,standard,1,0.000001
`
	if output.String() != expected {
		t.Errorf("got:\n%s\nexpected:\n%s", &output, expected)
	}
}

func TestStatusShowsWhatLimitsTheAudienceOnlyWhileTheLedgerReports(t *testing.T) {
	for state, isShown := range map[status.CoverageState]bool{status.CoverageLive: true, status.CoverageStale: false} {
		cluster := &status.Cluster{Budget: status.Budget{Coverage: status.Coverage{State: state}, EnforcedViewerCount: 70, ManifestViewerCount: 30}}
		var output strings.Builder
		StatusPrinter{}.Print(&output, cluster)
		encoded, err := json.Marshal(cluster)
		if err != nil || strings.Contains(output.String(), "70 viewers by a module or a gate, 30 by shared playlists or only by their manifests") != isShown ||
			strings.Contains(string(encoded), `"manifest_viewer_count":30`) != isShown {
			t.Errorf("with the coverage %s, expected isShown = %t in\n%s\n%s (error: %v)", state, isShown, &output, encoded, err)
		}
	}
}

func TestStatusOfAWideOutageIsShortAndOmitsStaleReports(t *testing.T) {
	cluster := &status.Cluster{Budget: status.Budget{Coverage: status.Coverage{State: status.CoverageLive}, SpentDollars: 2, EstimatedDollars: 1.5}}
	for index := range 48 {
		group := status.Group{Name: fmt.Sprintf("alpha-%d", index), Audience: status.Audience{ViewerCount: int64(index)}}
		cluster.Pops = append(cluster.Pops, status.Pop{Group: group, Health: status.PopSilent, Headroom: 777})
	}
	var brief, complete strings.Builder
	StatusPrinter{}.Print(&brief, cluster)
	StatusPrinter{IsComplete: true}.Print(&complete, cluster)
	for _, expected := range []string{"alpha-47", "and 38 more; --all", "$1.50 of that is unconfirmed"} {
		if !strings.Contains(brief.String(), expected) {
			t.Errorf("expected %q in:\n%s", expected, &brief)
		}
	}
	if strings.Count(brief.String(), "alpha-") != maxRowCount || strings.Contains(brief.String(), "777") {
		t.Errorf("expected %d rows without headroom:\n%s", maxRowCount, &brief)
	}
	if strings.Count(complete.String(), "alpha-") != len(cluster.Pops) {
		t.Errorf("expected %d rows:\n%s", len(cluster.Pops), &complete)
	}
}

func TestDryRunOfAPendingCapOmitsTheImpact(t *testing.T) {
	var output strings.Builder
	PrintChange(&output, &ChangeResult{Changes: []string{"cap"}, Impact: &Impact{}, PendingCap: &PendingCap{}})
	if strings.Contains(output.String(), "0 to a lower bitrate") || !strings.Contains(output.String(), "all viewers step down") {
		t.Errorf("expected only the warning about the step-down:\n%s", &output)
	}
}
