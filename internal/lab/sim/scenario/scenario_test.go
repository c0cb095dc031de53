package scenario

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
)

func TestDefaultsGiveTheDocumentedWorld(t *testing.T) {
	s, err := Parse("empty.yaml", nil)
	require.NoError(t, err)
	pops := s.ListPops()
	if len(pops) != 140 || len(s.Topology.ListCohortNames()) != 8000 || s.ComputeCap() != 2_700_000_000 || s.ComputeStartingCeiling() != 4500 {
		t.Errorf("%d PoPs, cap %d, starting ceiling %d", len(pops), s.ComputeCap(), s.ComputeStartingCeiling())
	}
	if expected := 0.6 * 4e6 / 3.5977 * 4500 * 6 / 11; pops[0].Name != "alpha-r01-1" || math.Abs(pops[0].CapacityKbps/expected-1) > 1e-4 {
		t.Errorf("first PoP is %+v; expected alpha-r01-1 with %v kbit/s", pops[0], expected)
	}
}

func TestShippedScenariosLoadAndSurviveARoundTrip(t *testing.T) {
	paths, _ := filepath.Glob("../../../../scenarios/*.yaml")
	budgetPaths, _ := filepath.Glob("../../../../scenarios/budget/*.yaml")
	scalePaths, _ := filepath.Glob("../../../../scenarios/scale/*.yaml")
	paths = slices.Concat(paths, budgetPaths, scalePaths)
	if _, err := LoadDemo(); err != nil || len(paths) < 10 {
		t.Fatalf("%d scenario files; demo: %v", len(paths), err)
	}
	for _, path := range paths {
		s, err := Load(path)
		require.NoError(t, err)
		data, err := s.Marshal()
		require.NoError(t, err)
		if parsed, err := Parse("elsewhere/copy.yaml", data); err != nil || !reflect.DeepEqual(parsed, s) {
			t.Errorf("%s changed in a round trip, or error %v:\n%s", path, err, data)
		}
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	for text, expected := range map[string]string{
		"durations: 1m":                "durations: unknown field",
		"duration: 30s":                "warmup 1m0s must be shorter than duration 30s",
		"duration: 600":                "600",
		"ladder_kbps: [500, 400]":      "400 must be above the previous rung",
		"topology: {regions: 0}":       "topology.regions: 0 is outside",
		"topology: {ramp_limit: .nan}": "NaN is outside",
		"topology: {providers: [{name: a, tier: premium, pops_per_region: 1, capacity_ratio: 1, price_per_gb: 1}]}": "no provider has tier standard",
		"topology: {device_classes: [{name: a, share: 0.5, max_kbps: 1, access_median_kbps: 1}]}":                   "the shares sum to 0.5",
		"player: {segment_duration: 1250ms}":                                "not a multiple of 100ms",
		"player: {trace_directory: absent}":                                 "player.trace_directory: open absent",
		"audience: {curve: [{at: 5s, fraction: 1}, {at: 5s, fraction: 0}]}": "must be after the previous point",
		"cluster: {controllers: 3, replicas: 5}":                            "cluster.replicas",
		"events: [{type: surge, cohorts: '*/*/*', factor: 10}, {at: 5s, type: surge, cohorts: '*/*/tv', factor: 20}]": "events[1].factor: the surges raise the peak audience to 344000000 viewers",
		"events: [{at: 1s, type: flood}]":                                                    `"flood" is not one of`,
		"events: [{at: 1s, type: pop_down, pops: alpha-r21-1}]":                              "matches nothing",
		"events: [{at: 1s, type: pop_down, pops: 'alpha-['}]":                                "syntax error in pattern",
		"events: [{at: 1s, type: pop_down, pops: '*', for: 0s}]":                             "events[0].for",
		"events: [{at: 1s, type: pop_down, pops: '*', factor: 1}]":                           "factor: is invalid for type pop_down",
		"events: [{at: 1s, type: pop_capacity, pops: '*'}]":                                  "factor: is required",
		"events: [{at: 1s, type: access, cohorts: '*', factor: 1}]":                          "matches nothing",
		"faults: [{at: 1s, type: kill, targets: [{role: edge, count: some}]}]":               "neither a positive integer nor all",
		"faults: [{at: 1s, type: kill, targets: [{role: ledger, count: 4}]}]":                "4 is outside the range 1 to 3",
		"faults: [{at: 1s, type: kill, targets: [{role: edge, leader: true}]}]":              "role edge has no leader",
		"faults: [{at: 1s, type: kill, targets: [{role: edge, count: 1, site: x}]}]":         `no node with role edge is in site "x"`,
		"faults: [{at: 1s, type: kill, targets: [{role: edge, shard: 0, count: 1}]}]":        "shard needs role controller",
		"faults: [{at: 1s, type: kill, targets: [{role: controller, shard: 50, count: 1}]}]": "shard: 50 is outside",
		"conditions: {meter_delay: 1500ms}":                                                  "not a multiple of 1s",
		"conditions: {gated_providers: 4}":                                                   "gated_providers: 4 is outside",
		"cluster: {cpu_time_factors: {router: 1}}":                                           `"router" is not one of`,
		"cluster: {cpu_time_factors: {ledger: -1}}":                                          "-1 is outside",
		"faults: [{at: 1s, type: kill, targets: [{role: edge}]}]":                            "exactly one of count and leader",
		"faults: [{at: 1s, type: clock_skew, targets: [{role: edge, count: 1}]}]":            "offset: is required",
		"faults: [{at: 1s, type: pause, disk: old, targets: [{role: edge, count: 1}]}]":      "valid only for type kill",
	} {
		_, err := Parse("s.yaml", []byte("name: test\n\n"+text))
		if err == nil || !strings.HasPrefix(err.Error(), "s.yaml:3: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v; expected line 3 and %q", text, err, expected)
		}
	}
}

func TestKeywordsIgnoreLetterCase(t *testing.T) {
	const text = `
topology: {providers: [{name: a, tier: %s, pops_per_region: 1, capacity_ratio: 1, price_per_gb: 1}]}
events: [{type: %s, pops: "*"}]
faults: [{type: %s, disk: %s, targets: [{role: %s, count: %s}]}]`
	lower, lowerErr := Parse("s.yaml", fmt.Appendf(nil, text, "standard", "pop_down", "kill", "old", "edge", "all"))
	mixed, mixedErr := Parse("s.yaml", fmt.Appendf(nil, text, "Standard", "POP_DOWN", "Kill", "OLD", "Edge", "All"))
	if lowerErr != nil || mixedErr != nil || !reflect.DeepEqual(lower, mixed) {
		t.Errorf("the scenarios differ, or errors %v and %v", lowerErr, mixedErr)
	}
}

func TestEventRampsInAndEndsAtOnce(t *testing.T) {
	event := Event{At: 10 * time.Second, For: 30 * time.Second, Ramp: 20 * time.Second, Factor: new(0.5)}
	for seconds, expected := range map[time.Duration]float64{9: 1, 10: 1, 20: 0.75, 30: 0.5, 39: 0.5, 40: 1} {
		if actual := event.ComputeFactor(seconds * time.Second); actual != expected {
			t.Errorf("factor at %d s is %v; expected %v", seconds, actual, expected)
		}
	}
}

func TestTraceIsResampledAndDividedByItsMean(t *testing.T) {
	for _, text := range []string{"5 1\n5.2 3\n", "\"5\"\t\"1\"\r5.2 3", "\ufeff# seconds, Mbit/s\r\n\r\n5.0\t1000\r\n 5.2  3e3"} {
		if trace, err := parseTrace("t", text); err != nil || !slices.Equal(trace, Trace{0.5, 0.5, 1.5, 1.5}) {
			t.Errorf("parseTrace(%q) = %v, %v", text, trace, err)
		}
	}
	directory := t.TempDir()
	for text, expected := range map[string]string{
		"0 1\n1 1,5": "t.txt:2: expected two", "0 1\n1 NaN": "t.txt:2: expected two", "#N/A 1": "t.txt:1: expected two", "0 1 2": "t.txt:1: expected two",
		"2 1\n1 1": "t.txt:2: time 1", "0 1\n1e9 1": "t.txt:2: time 1e+09", "0 0": "no throughput", "": "no throughput",
	} {
		if err := os.WriteFile(filepath.Join(directory, "t.txt"), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := readTraces(directory); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("trace %q: error %v; expected %q", text, err, expected)
		}
	}
}
