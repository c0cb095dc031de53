package config

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

const examplePath = "testdata/deployment.yaml"

func readExample(t *testing.T) string {
	t.Helper()
	data, err := os.ReadFile(examplePath)
	require.NoError(t, err)
	return string(data)
}

func loadExample(t *testing.T) *Deployment {
	t.Helper()
	deployment, err := Load(examplePath)
	require.NoError(t, err)
	return deployment
}

func TestMarshalRoundTrips(t *testing.T) {
	text := strings.Replace(readExample(t), "  window: 1h\n", `  window: 1h
  origin: 2030-01-01T00:00:00.25Z
  next: {from: 2030-01-01T20:00:00Z, cap_dollars: 450}
  expected_audience: [{at: 2030-01-01T19:00:00Z, viewers: 5}]
`, 1)
	expected, err := Parse("a.yaml", []byte(text))
	require.NoError(t, err)
	data, err := expected.Marshal()
	require.NoError(t, err)
	actual, err := Parse("b.yaml", data)
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("parsed %+v, error %v, expected %+v from\n%s", actual, err, expected, data)
	}
}

func TestPrepaidSeatsAreAcceptedAndChangeNothing(t *testing.T) {
	content := readExample(t)
	edited := strings.ReplaceAll(content, "    role: edge\n", "    role: edge\n    prepaid_seats: 5000\n")
	path := filepath.Join(t.TempDir(), "deployment.yaml")
	require.NoError(t, os.WriteFile(path, []byte(edited), 0o600))
	deployment, err := Load(path)
	require.NoError(t, err)
	differences, err := deployment.ListDifferences(loadExample(t))
	if edited == content || err != nil || len(differences) > 0 {
		t.Errorf("the file with prepaid_seats differs by %v (error: %v)", differences, err)
	}
}

func TestByteOrderMarkAndCRLFGiveTheSameDeployment(t *testing.T) {
	actual, err := Parse("a.yaml", []byte("\ufeff"+strings.ReplaceAll(readExample(t), "\n", "\r\n")))
	if err != nil || !reflect.DeepEqual(actual, loadExample(t)) {
		t.Errorf("parsed %+v, error %v", actual, err)
	}
}

// edit replaces the first occurrence of original, and expects an error on the line of the replacement.
type edit struct{ original, replacement, expected string }

func checkEdits(t *testing.T, edits []edit, checks ...Check) {
	t.Helper()
	example := readExample(t)
	for _, e := range edits {
		before, after, found := strings.Cut(example, e.original)
		if !found {
			t.Fatalf("the example lacks %q", e.original)
		}
		_, err := Parse("f.yaml", []byte(before+e.replacement+after), checks...)
		prefix := fmt.Sprintf("f.yaml:%d: ", strings.Count(before, "\n")+1)
		isReported := false
		for line := range strings.Lines(fmt.Sprint(err)) {
			isReported = isReported || strings.HasPrefix(line, prefix) && strings.Contains(line, e.expected)
		}
		if !isReported {
			t.Errorf("with %q: error %v, expected %s...%s", e.replacement, err, prefix, e.expected)
		}
	}
}

func TestMistakesNameTheirLine(t *testing.T) {
	checkEdits(t, []edit{
		{"730, 1100", "1100, 730", "must be above the previous rung, 1100"},
		{"4500, 6000]", "4500, 6000000]", "outside the range 1 to 65535"},
		{"window: 1h", "window: 1s", "outside the range 10s"},
		{"window: 1h", "windw: 1h", "windw"},
		{"cap_dollars: 900", "cap_dollars: .nan", "outside the range"},
		{"cap_dollars: 900", "cap_dollars: 0", "is required"},
		{"target_dollars: 800", "target_dollars: 901", "outside the range 0 to 900"},
		{"mode: shadow", "mode: dark", "not one of active, canary, shadow"},
		{"mode: shadow", "canary_share: 0.5", "requires mode canary"},
		{"price_per_gb: 0.002}", "price_per_gb: -1}", "price_per_gb"},
		{"tier: premium", "tier: gold", "not one of standard, premium"},
		{"{name: bravo,", "{name: alpha,", "already the name of providers[0]"},
		{"neighbors: [south]", "neighbors: [east]", `"east" is not a name in regions`},
		{"shard_count: 2", "shard_count: 5", "outside the range 1 to 4"},
		{"fibernet", "fiber/net", "not a valid name"},
		{"provider: cobalt", "provider: cobol", "not a name in providers"},
		{`"https://north.alpha.example/live/"`, "north.alpha.example", "absolute http or https URL"},
		{"replica_count: 3", "replica_count: 5", "above the number of nodes with role controller"},
		{"name: ledger-2", "name: ../ledger", "not a valid node name"},
		{"role: aggregator", "role: collector", "not one of edge"},
		{"127.0.0.1:7102", "127.0.0.1:7101", `already used by node "ledger-1"`},
		{"127.0.0.1:7131", "127.0.0.1", "not host:port"},
		{"[alpha-south, bravo-north]", "[alpha-south, bravo-north, alpha-north]", "already reports to pop-agent"},
		{"pops: [alpha-south, bravo-north]", "standby_pops: [alpha-south]\n    pops: [alpha-south, bravo-north]", "is also in this node's pops"},
		{"pops: [alpha-south, bravo-north]", "standby_pops: [alpha-moon]\n    pops: [alpha-south, bravo-north]", "alpha-moon"},
		{"{name: alpha-south,", "{name: alpha-west,", "no pop-agent lists"},
		{`address: "127.0.0.1:7121", `, "", "address: is required"},
	}, (*Deployment).RequireAddresses)
}

func TestChangeKeepsIdentifiers(t *testing.T) {
	previous := loadExample(t)
	check := func(d *Deployment) error { return d.ValidateChange(previous) }
	checkEdits(t, []edit{
		{"window: 1h", "window: 30m", "cannot change"},
		{"fibernet, cablecom", "cablecom, fibernet", "only appends"},
		{"wireless, other", "wireless", "other was removed"},
		{"shard_count: 2", "shard_count: 3", "only appends"},
		{"{name: bravo,", "{name: bravo, tier: premium,", "only appends"},
		{"provider: cobalt", "provider: alpha", "only appends"},
		{"name: mobile", "name: phone", "only appends"},
		{"steering:", "player: {max_buffer: 30s}\nsteering:", "cannot change"},
	}, check)

	valid := strings.NewReplacer("other]", "other, satellite]", "0.0025", "0.003", "controller-3", "controller-4",
		"provider: cobalt,", "provider: cobalt, retired: true,", "6000]", "6000, 7800]").Replace(readExample(t))
	if _, err := Parse("f.yaml", []byte(valid), check); err != nil {
		t.Errorf("a valid change was refused: %v", err)
	}
}
