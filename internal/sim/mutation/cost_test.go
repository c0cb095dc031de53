//go:build study

package mutation

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kiwara.example/steer/internal/require"
	"kiwara.example/steer/internal/sim/report"
)

// maxGuardCost is the QoE that the removal of one guard may gain in a shipped scenario.
const maxGuardCost = 0.05

var guardRemovals = []mutation{
	{name: "fencing", edits: []edit{acceptAnyNonce, {"controller/leader.go", "issueFrom: now + lease.LeaderWait", "issueFrom: now + 0*lease.LeaderWait"}}},
	{name: "budget", edits: []edit{ignoreAllowance, neverUnconfirm,
		{"edge/reports.go", "current.budgetConfirmed && e.wallet.IsConfirmed(now)", "true"}}},
	{name: "freshness", edits: []edit{acceptAnyAge, {"edge/reports.go", "Fresh: now <= current.freshUntil", "Fresh: true"}}},
	{name: "headroom", edits: []edit{{"edge/tokens.go", "tokens.usedCount < tokens.usedLimit && t.now <= tokens.validUntil", "t.now <= tokens.validUntil"}}},
}

// runStudy returns the reports of mpc by scenario, from a build with m.
func runStudy(t *testing.T, m mutation) map[string]report.Report {
	t.Helper()
	arguments := []string{"run", "-overlay", writeOverlay(t, m), "./tools/study", "run", "--variants", "mpc", "--seeds", "1",
		"--viewers", "25000", "--regions", "6", "--isps", "25", "--generated", "1020"}
	for _, name := range []string{"herd", "provider-outage", "kickoff", "stale-controller", "budget-partition"} {
		arguments = append(arguments, filepath.Join("scenarios", name+".yaml"))
	}
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir, command.Stderr = moduleRoot, t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	reports := map[string]report.Report{}
	for line := range strings.Lines(string(output)) {
		var result report.Report
		require.NoError(t, json.Unmarshal([]byte(line), &result))
		reports[result.Scenario] = result
	}
	return reports
}

func TestEachGuardCostsLittle(t *testing.T) {
	guarded := runStudy(t, mutation{})
	for _, removal := range guardRemovals {
		for name, unguarded := range runStudy(t, removal) {
			with := guarded[name]
			t.Logf("without %s, %s: qoe %+.4f, stall_ratio %.6f -> %.6f, spend_ratio %.3f -> %.3f, %d violations", removal.name, name,
				unguarded.QoE-with.QoE, with.StallRatio, unguarded.StallRatio, with.SpendRatio, unguarded.SpendRatio, unguarded.Violations.Sum())
			if !strings.HasPrefix(name, "generated") && unguarded.QoE-with.QoE > maxGuardCost {
				t.Errorf("the guard %s costs more than %g in %s", removal.name, maxGuardCost, name)
			}
		}
	}
}
