package generator

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

func TestGeneratedScenariosSurviveARoundTripAndGiveValidDeployments(t *testing.T) {
	for seed := range uint64(600) {
		s := Generate(seed, Options{Viewers: 100_000, Faults: seed%2 == 0, Field: seed >= 200, WholeEvent: seed >= 400})
		data, err := s.Marshal()
		require.NoError(t, err)
		parsed, err := scenario.Parse(s.Name, data)
		if err != nil || !reflect.DeepEqual(parsed, s) {
			t.Fatalf("seed %d: error %v; parsed %+v from\n%s", seed, err, parsed, data)
		}
		if err := s.BuildDeployment(time.Unix(1e9, 0)).Validate(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestThirtySeedsCoverEveryEventPlayerAndWindow(t *testing.T) {
	seen := map[any]bool{}
	for seed := range uint64(30) {
		s := Generate(seed, Options{Viewers: 1000})
		seen[s.Budget.Window] = true
		seen[[2]time.Duration{s.Player.SegmentDuration, s.Player.MaxBuffer}] = true
		for _, event := range s.Events {
			seen[event.Type] = true
		}
	}
	for _, expected := range []any{
		time.Hour, [2]time.Duration{6 * time.Second, 30 * time.Second}, [2]time.Duration{time.Second, 3 * time.Second},
		scenario.EventPopCapacity, scenario.EventPopDown, scenario.EventPeering, scenario.EventAccess, scenario.EventSurge, scenario.EventTelemetryLoss,
	} {
		if !seen[expected] {
			t.Errorf("no scenario has %v", expected)
		}
	}
}

func TestFaultsLeaveTheRestUnchanged(t *testing.T) {
	withFaults := Generate(5, Options{Viewers: 1000, Faults: true})
	if len(withFaults.Faults) == 0 {
		t.Fatal("no fault was generated")
	}
	withFaults.Faults = nil
	if !reflect.DeepEqual(withFaults, Generate(5, Options{Viewers: 1000})) {
		t.Error("the option Faults changed another field")
	}
}

func TestThirtyFieldSeedsCoverEveryIntegrationAndFailEveryTier(t *testing.T) {
	seen := map[any]bool{}
	for seed := range uint64(30) {
		s := Generate(seed, Options{Viewers: 1000, Field: true})
		for _, event := range s.Events {
			seen[event.Type] = true
			for index, provider := range s.Topology.Providers {
				if strings.HasPrefix(event.Pops, provider.Name) {
					seen[provider.Tier] = true
					seen[s.Conditions.GetIntegration(index)] = true
				}
			}
		}
	}
	for _, expected := range []any{
		config.TierStandard, config.TierPremium, scenario.EventPause,
		scenario.IntegrationManaged, scenario.IntegrationCommercial, scenario.IntegrationBasic,
	} {
		if !seen[expected] {
			t.Errorf("no event concerns %v", expected)
		}
	}
}

func TestThirtyWholeEventsCoverEveryKindOfMatch(t *testing.T) {
	seen := map[any]bool{}
	for seed := range uint64(30) {
		s := Generate(seed, Options{Viewers: 1000, WholeEvent: true})
		if s.Budget.Window != time.Hour || s.Duration < 2*time.Hour || s.Conditions.PlayerShares.Module > 0.3 {
			t.Errorf("seed %d has the window %v, the duration %v and the players %+v", seed, s.Budget.Window, s.Duration, s.Conditions.PlayerShares)
		}
		gateCount := 0
		for _, provider := range s.BuildDeployment(time.Time{}).Providers {
			if provider.Gate != "" {
				gateCount++
			}
		}
		if expected := []int{0, 1, len(s.Topology.Providers)}[seed%3]; gateCount != expected {
			t.Errorf("seed %d has %d gated providers, expected %d", seed, gateCount, expected)
		}
		seen[s.Conditions.MeterDelay] = true
		seen[fmt.Sprint("announced ", s.Audience.ExpectedCurve != nil)] = true
		seen[fmt.Sprint("short sessions ", s.Audience.MeanSession <= 10*time.Minute)] = true
		seen[fmt.Sprint("tight cap ", s.Budget.CapRatio < 0.8)] = true
		for _, event := range s.Events {
			seen[event.Type] = true
		}
	}
	for _, expected := range []any{
		2 * time.Second, 15 * time.Minute, "announced true", "announced false", "short sessions true", "short sessions false",
		"tight cap true", "tight cap false", scenario.EventPause, scenario.EventPopDown,
	} {
		if !seen[expected] {
			t.Errorf("no whole event has %v", expected)
		}
	}
}
