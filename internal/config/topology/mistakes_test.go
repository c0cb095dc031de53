package topology

import (
	"fmt"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config"
)

func TestTypicalMistakeIsNamed(t *testing.T) {
	const text = `
budget: {cap_dollars: 10}
ladder_kbps: [300, 900]
providers: [{name: alpha, price_per_gb: 0.02, signing: {scheme: cat, directory: /}}]
regions: [{name: north}]
isps: [other]
device_classes: [{name: tv, max_kbps: 8000}]
pops: [{name: alpha-1, provider: alpha, region: north, base_url: "https://a.example/", capacity_kbps: 2000000, headroom: 50}]
replica_count: 1
nodes:
  - {name: ledger-1, role: ledger, address: "a:1"}
  - {name: controller-1, role: controller, address: "a:2"}
  - {name: aggregator-1, role: aggregator, address: "a:3"}
  - {name: edge-1, role: edge, regions: [north], address: "a:4", public_address: "a:5"}
  - {name: agent-1, role: pop-agent, pops: [alpha-1], address: "a:6", public_address: "a:7"}
`
	describe := func(text string) string {
		deployment, err := config.Parse("deployment.yaml", []byte(text))
		if err != nil {
			return err.Error()
		}
		return fmt.Sprint(New(deployment).ListWarnings())
	}
	if actual := describe(text); actual != "["+NoStandbyWarning+": alpha-1]" {
		t.Fatalf("the correct file gives %s", actual)
	}
	for _, c := range []struct{ correct, mistake, expected string }{
		{"2000000", "2,000,000", "pops[0].capacity_kbps: a comma ends the number"},
		{"0.02", "0,02", "providers[0].price_per_gb: a comma ends the number"},
		{", headroom: 50", "", "pops[0].headroom: is missing"},
		{"max_kbps: 8000", "max_kbps: 8", "only the lowest rung, 300"},
		{"ladder_kbps: [300, 900]", "channels: [{name: sport, renditions: [{kbps: 9000, bandwidth_kbps: [9100]}]}]", "only the lowest rung, 9000"},
		{"a.example/", "a.example/?key=1", "has a query"},
		{`base_url: "https://a.example/", `, "", "alpha-1 has no base_url"},
	} {
		if actual := describe(strings.Replace(text, c.correct, c.mistake, 1)); !strings.Contains(actual, c.expected) {
			t.Errorf("%q in place of %q gives %s, expected %q", c.mistake, c.correct, actual, c.expected)
		}
	}
}
