//go:build study

package mutation

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/report"
)

// maxGuardCost is the QoE that the removal of one guard may gain in a shipped scenario.
const maxGuardCost = 0.05

var seeds = flag.String("seeds", "1,2,3", "the seeds of each scenario")

// figures are the means of one build on one scenario over all seeds.
type figures struct {
	qoe, stallPpm, kbps, spendPercent, latencyMs, violationCount float64
}

// runStudy returns the figures of mpc by scenario, from a build with removal.
func runStudy(t *testing.T, removal mutation) map[string]figures {
	t.Helper()
	// Generated scenario 1020 is the outage of a provider where there is no premium tier.
	arguments := []string{"run", "-overlay", writeStudyOverlay(t, removal), "./tools/study", "run", "--variants", "mpc", "--seeds", *seeds,
		"--viewers", "25000", "--regions", "6", "--isps", "25", "--generated", "1020"}
	for _, name := range []string{"herd", "provider-outage", "kickoff", "stale-controller", "budget-partition"} {
		arguments = append(arguments, filepath.Join("scenarios", name+".yaml"))
	}
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir = moduleRoot
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	means := map[string]figures{}
	weight := 1 / float64(1+strings.Count(*seeds, ","))
	for line := range strings.Lines(string(output)) {
		var result report.Report
		require.NoError(t, json.Unmarshal([]byte(line), &result))
		mean := means[result.Scenario]
		mean.qoe += weight * result.QoE
		mean.stallPpm += weight * 1e6 * result.StallRatio
		mean.kbps += weight * result.MeanBitrateKbps
		mean.spendPercent += weight * 100 * result.SpendRatio
		mean.latencyMs += weight * float64(result.DecisionLatency.P99)
		mean.violationCount += weight * float64(result.Violations.Sum())
		means[result.Scenario] = mean
	}
	return means
}

// TestEachGuardCostsLittle prints a Markdown table: the figures of the product, and their change without each guard.
func TestEachGuardCostsLittle(t *testing.T) {
	fmt.Println("| Without | Scenario | QoE | Stalls, ppm | kbit/s | Spend, % | Decision latency p99, ms | Violations |")
	fmt.Println(strings.Repeat("|---", 8) + "|")
	guarded := runStudy(t, mutation{})
	names := slices.Sorted(maps.Keys(guarded))
	for _, name := range names {
		with := guarded[name]
		fmt.Printf("| (nothing) | %s | %.4f | %.1f | %.0f | %.2f | %.0f | %.0f |\n", name,
			with.qoe, with.stallPpm, with.kbps, with.spendPercent, with.latencyMs, with.violationCount)
		if with.violationCount > 0 {
			t.Errorf("the guarded build breaks a promise in %s", name)
		}
	}
	for _, removal := range guardRemovals {
		t.Run(removal.name, func(t *testing.T) {
			unguarded := runStudy(t, removal)
			for _, name := range names {
				with := guarded[name]
				without := unguarded[name]
				fmt.Printf("| %s | %s | %+.4f | %+.1f | %+.0f | %+.2f | %+.0f | %.0f |\n", removal.name, name, without.qoe-with.qoe,
					without.stallPpm-with.stallPpm, without.kbps-with.kbps, without.spendPercent-with.spendPercent,
					without.latencyMs-with.latencyMs, without.violationCount)
				if !strings.HasPrefix(name, "generated") && without.qoe-with.qoe > maxGuardCost {
					t.Errorf("the guard costs %.4f QoE in %s, expected at most %g", without.qoe-with.qoe, name, maxGuardCost)
				}
			}
		})
	}
}
