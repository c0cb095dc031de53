package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"kiwara.example/steer/internal/lab/checker"
)

type checkCommand struct {
	Directory string `arg:"" type:"existingdir" help:"The --out directory of a run with --history; the records are in its history/."`
}

// Run prints the verdict as JSON, and fails if a promise was broken or could not be checked.
func (c *checkCommand) Run() error {
	result, err := checker.CheckDirectory(filepath.Join(c.Directory, "history"))
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(result); err != nil {
		return fmt.Errorf("print verdict: %w", err)
	}
	return errors.Join(result.Violations.Err(), checker.RequireRecords(result.RecordCounts))
}
