package main

import (
	"fmt"
	"os"
	"path/filepath"

	"kiwara.example/steer/internal/lab/sim/generator"
)

type generateCommand struct {
	Seed       uint64 `default:"1" help:"The seed of the first scenario."`
	Count      uint16 `default:"1" help:"The number of scenarios, with consecutive seeds."`
	Viewers    *int   `placeholder:"N" help:"The peak audience (default: 100000, or 2500 with --whole-event)."`
	Faults     bool   `help:"Add failures of control-plane processes."`
	Ideal      bool   `xor:"world" help:"Draw scenarios of the ideal world, without conditions."`
	WholeEvent bool   `xor:"world" help:"Draw matches of two hours for a television audience, with hourly budget windows."`
	Regions    uint16 `placeholder:"N" help:"The number of regions (default: drawn)."`
	ISPs       uint16 `name:"isps" placeholder:"N" help:"The number of ISPs in a region (default: drawn)."`
	Out        string `required:"" placeholder:"DIR" help:"The directory for the files generated-SEED.yaml or event-SEED.yaml."`
}

// Run writes the scenarios and prints their paths.
func (c *generateCommand) Run() error {
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return err
	}
	viewers := 100_000
	if c.Viewers != nil {
		viewers = *c.Viewers
	} else if c.WholeEvent {
		viewers = 2500
	}
	for offset := range uint64(c.Count) {
		s := generator.Generate(c.Seed+offset, generator.Options{
			Viewers: viewers, Faults: c.Faults, Field: !c.Ideal, WholeEvent: c.WholeEvent, Regions: int(c.Regions), ISPsPerRegion: int(c.ISPs),
		})
		if err := s.Validate(); err != nil {
			return err
		}
		data, err := s.Marshal()
		if err != nil {
			return err
		}
		path := filepath.Join(c.Out, s.Name+".yaml")
		if err := os.WriteFile(path, data, 0o644); err != nil {
			return err
		}
		fmt.Println(path)
	}
	return nil
}
