package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"kiwara.example/steer/internal/loadtest"
	"kiwara.example/steer/internal/sim/scenario"
)

type benchCommand struct {
	Scenario string        `xor:"scenario" placeholder:"FILE" help:"The scenario file (default: the largest PoP loses 85% of its capacity)."`
	Duration time.Duration `xor:"scenario" placeholder:"10m" help:"The duration of the default scenario."`
	scenarioOverrides
	outputFlags
	Unbatched bool   `help:"Send one HTTP request per report."`
	Host      string `placeholder:"NAME" help:"Use this name of the machine in place of the loopback address, so that players and PoPs use TLS."`
}

// Run fails if a promise was broken or the load generator fell behind real time.
func (c *benchCommand) Run(ctx context.Context) error {
	s, err := c.selectScenario()
	if err != nil {
		return err
	}
	result, err := c.runLocally(ctx, loadtest.LocalOptions{Scenario: s, Unbatched: c.Unbatched, HostName: c.Host})
	if err != nil {
		return err
	}
	return reportUsage(result)
}

func (c *benchCommand) selectScenario() (*scenario.Scenario, error) {
	if c.Scenario != "" {
		return c.loadScenario(c.Scenario)
	}
	s := loadtest.BuildBenchmark(c.Duration)
	return s, c.apply(s)
}

// reportUsage prints the resource use by role, and returns what makes result unfit as a measurement.
func reportUsage(result *loadtest.Result) error {
	fmt.Println()
	result.Usage.Print(os.Stdout)
	return errors.Join(result.Err(), result.CheckPace())
}
