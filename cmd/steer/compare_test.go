package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCompareScalesAllScenariosAlike(t *testing.T) {
	variant := filepath.Join(t.TempDir(), "larger.yaml")
	if err := os.WriteFile(variant, []byte("audience: {peak_viewers: 6000000}"), 0o600); err != nil {
		t.Fatal(err)
	}
	command := compareCommand{Scenarios: []string{"../../scenarios/herd.yaml", variant}, Policies: []string{"mpc", "static"}}
	candidates, err := command.loadCandidates()
	if err != nil || len(candidates) != 4 {
		t.Fatalf("%d candidates, error %v", len(candidates), err)
	}
	for index, expected := range []struct {
		label, policy string
		viewers       int
	}{{"herd mpc", "mpc", 100_000}, {"herd static", "static", 100_000}, {"larger mpc", "mpc", 150_000}, {"larger static", "static", 150_000}} {
		if c := candidates[index]; c.Label != expected.label || c.Scenario.Policy.Name != expected.policy || c.Scenario.Audience.PeakViewers != expected.viewers {
			t.Errorf("candidate %q has policy %s and %d viewers; expected %+v", c.Label, c.Scenario.Policy.Name, c.Scenario.Audience.PeakViewers, expected)
		}
	}
}

func TestCompareLabelsFilesOfOneNameByTheirPaths(t *testing.T) {
	command := compareCommand{Scenarios: []string{"../../scenarios/herd.yaml", "../../scenarios/field/herd.yaml"}, Policies: []string{"mpc"}}
	candidates, err := command.loadCandidates()
	if err != nil || candidates[0].Label != command.Scenarios[0]+" mpc" || candidates[1].Label != command.Scenarios[1]+" mpc" {
		t.Errorf("candidates %+v, error %v", candidates, err)
	}
}

func TestUnknownPolicyErrorListsEveryPolicy(t *testing.T) {
	command := compareCommand{Scenarios: []string{"../../scenarios/herd.yaml"}, Policies: []string{"none"}}
	if _, err := command.loadCandidates(); err == nil || !strings.HasSuffix(err.Error(), "mpc, reactive, bandit, static") {
		t.Errorf("error %v, expected it to list four policies", err)
	}
}
