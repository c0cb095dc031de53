package scenario

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func TestKeysReplaceTheValuesOfThePreset(t *testing.T) {
	s, err := Parse("test.yaml", []byte("conditions: {audio_kbps: 0, player_shares: {standard: 1}, integrations: [Basic], preset: Field}"))
	require.NoError(t, err)
	expected := NewFieldConditions()
	expected.AudioKbps = 0
	expected.PlayerShares = PlayerShares{Standard: 1}
	expected.Integrations = []Integration{IntegrationBasic}
	if !reflect.DeepEqual(s.Conditions, expected) {
		t.Errorf("conditions are %+v; expected %+v", s.Conditions, expected)
	}
}

func TestInvalidConditionsNameTheirLine(t *testing.T) {
	for _, line := range []string{
		"preset: lab", "jitter: 1", "report_loss: 1", "player_shares: {module: 0.5}", "overload_goodput: [0.9, 0.5]",
		"overload_goodput: [0.5]", "integrations: []", "integrations: [premium]", "control_rtt: -1s",
	} {
		_, err := Parse("test.yaml", []byte("conditions:\n  audio_kbps: 64\n  "+line))
		if err == nil || !strings.HasPrefix(err.Error(), "test.yaml:3:") {
			t.Errorf("%s: error is %v; expected one at line 3", line, err)
		}
	}
}

func TestScaledConditionsStayValid(t *testing.T) {
	s := Default()
	for _, factor := range []float64{0, 0.5, 2, 5} {
		s.Conditions = NewFieldConditions().Scale(factor)
		require.NoError(t, s.Validate())
	}
	expected := newIdealConditions()
	expected.Preset = PresetField
	expected.Integrations = s.Conditions.Integrations
	if absent := NewFieldConditions().Scale(0); !reflect.DeepEqual(absent, expected) {
		t.Errorf("the preset at factor 0 is %+v; expected %+v", absent, expected)
	}
}

func TestFieldScenariosDifferFromTheIdealOnesOnlyInConditions(t *testing.T) {
	paths, _ := filepath.Glob("../../../../scenarios/field/*.yaml")
	incidentPaths, _ := filepath.Glob("../../../../scenarios/field/*/*.yaml")
	if len(paths) < 9 || len(incidentPaths) < 5 {
		t.Fatalf("found %d field scenarios and %d from post-mortems", len(paths), len(incidentPaths))
	}
	for _, path := range paths {
		field, err := Load(path)
		require.NoError(t, err)
		expected, err := Load("../../../../scenarios/" + filepath.Base(path))
		require.NoError(t, err)
		expected.Conditions = NewFieldConditions()
		if !reflect.DeepEqual(field, expected) {
			t.Errorf("%s differs from its ideal version", path)
		}
	}
	for _, path := range incidentPaths {
		_, err := Load(path)
		require.NoError(t, err)
	}
}
