package main

import (
	"fmt"
	"maps"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/controller/planner"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// scenarioOverrides are the flags that replace fields of a scenario.
type scenarioOverrides struct {
	Policy     string             `placeholder:"NAME" help:"mpc, static, reactive or bandit. Replaces the scenario's policy."`
	Parameters map[string]float64 `name:"parameter" placeholder:"NAME=VALUE" help:"Replaces a constant of the policy."`
	Viewers    *int               `placeholder:"N" help:"Replaces peak_viewers; capacity and cap scale with it."`
	Seed       *uint64            `placeholder:"N" help:"Replaces the scenario's seed."`
}

// loadScenario returns the scenario at path, with the overrides.
func (o *scenarioOverrides) loadScenario(path string) (*scenario.Scenario, error) {
	s, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	return s, o.apply(s)
}

// apply changes s, and validates the result.
func (o *scenarioOverrides) apply(s *scenario.Scenario) error {
	if o.Policy != "" && o.Policy != s.Policy.Name {
		s.Policy.Name = o.Policy
		s.Policy.Parameters = nil
	}
	if len(o.Parameters) > 0 {
		s.Policy.Parameters = maps.Collect(maps.All(s.Policy.Parameters))
		maps.Copy(s.Policy.Parameters, o.Parameters)
	}
	if o.Viewers != nil {
		s.Audience.PeakViewers = *o.Viewers
	}
	if o.Seed != nil {
		s.Seed = *o.Seed
	}
	if err := s.Validate(); err != nil || s.Policy.Name == scenario.PolicyStatic {
		return err
	}
	if err := planner.ValidatePolicy(config.Policy{Name: s.Policy.Name}); err != nil {
		return fmt.Errorf("%w, %s", err, scenario.PolicyStatic)
	}
	return planner.ValidatePolicy(s.Policy)
}
