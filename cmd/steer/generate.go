package main

import (
	"fmt"
	"os"
	"path/filepath"

	"kiwara.example/steer/internal/sim/generator"
)

type generateCommand struct {
	Seed    uint64 `default:"1" help:"The seed of the first scenario."`
	Count   uint16 `default:"1" help:"The number of scenarios, with consecutive seeds."`
	Viewers int    `default:"100000" help:"The peak audience."`
	Faults  bool   `help:"Add failures of control-plane processes."`
	Out     string `required:"" placeholder:"DIR" help:"The directory for the files generated-SEED.yaml."`
}

// Run writes the scenarios and prints their paths.
func (c *generateCommand) Run() error {
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return err
	}
	for offset := range uint64(c.Count) {
		s := generator.Generate(c.Seed+offset, generator.Options{Viewers: c.Viewers, Faults: c.Faults})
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
