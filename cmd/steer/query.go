package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/admin/explain"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/config/yamlfile"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/storage/vfs"
)

// clientFlags belong to every command that calls the admin API.
type clientFlags struct {
	deploymentFlags
	JSON bool `help:"Print JSON."`
}

func (f *clientFlags) newClient(credential pki.Credential) (*admin.Client, error) {
	deployment, err := f.loadDeployment()
	if err != nil {
		return nil, err
	}
	return admin.NewClient(deployment, f.Secrets, credential)
}

// printResult prints result as JSON, or for people with printText.
func printResult[T any](f *clientFlags, result T, printText func(io.Writer, T)) error {
	if !f.JSON {
		output := bufio.NewWriter(os.Stdout)
		printText(output, result)
		return output.Flush()
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(result)
}

// runQuery prints the result of a call with the read-only token.
func runQuery[T any](ctx context.Context, f *clientFlags, query func(*admin.Client, context.Context) (T, error), printText func(io.Writer, T)) error {
	client, err := f.newClient(pki.ReadOnly)
	if err != nil {
		return err
	}
	result, err := query(client, ctx)
	if err != nil {
		return err
	}
	return printResult(f, result, printText)
}

type statusCommand struct {
	clientFlags
	All bool `help:"List every PoP, node and shard, not only the first few that need attention."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	return runQuery(ctx, &c.clientFlags, (*admin.Client).GetStatus, admin.StatusPrinter{IsComplete: c.All}.Print)
}

type overridesCommand struct{ clientFlags }

func (c *overridesCommand) Run(ctx context.Context) error {
	return runQuery(ctx, &c.clientFlags, (*admin.Client).GetOverrides, admin.PrintOverrides)
}

type explainCommand struct {
	clientFlags
	Cohort string `arg:"" help:"REGION/ISP/DEVICE."`
	At     string `help:"A time such as 2030-06-01T20:15:00Z, 20:15:00 (the latest such time in UTC) or 5m (ago). The default is now." placeholder:"TIME"`
	Count  int    `help:"Also show the decisions of the five minutes before, up to this number." default:"1"`
	Data   string `help:"Read this controller's data directory, and call no node." placeholder:"DIR" type:"existingdir"`
}

func (c *explainCommand) Run(ctx context.Context) error {
	at, err := parseTime(c.At, time.Now())
	if err != nil {
		return err
	}
	query := admin.DecisionQuery{Cohort: c.Cohort, At: at, Count: max(c.Count, 1)}
	if c.Data == "" {
		return runQuery(ctx, &c.clientFlags, func(client *admin.Client, ctx context.Context) (*explain.Explanation, error) {
			return client.GetDecisions(ctx, query)
		}, admin.PrintExplanation)
	}
	deployment, err := c.loadDeployment()
	if err != nil {
		return err
	}
	t := topology.New(deployment)
	converted, err := query.Convert(t, clock.FromTime(time.Now()))
	if err != nil {
		return err
	}
	explanation, err := explain.Read(vfs.Default, c.Data, t, converted)
	if err != nil {
		return err
	}
	return printResult(&c.clientFlags, explanation, admin.PrintExplanation)
}

// parseTime returns the zero time for "".
func parseTime(text string, now time.Time) (time.Time, error) {
	if instant, err := time.Parse(time.RFC3339, text); err == nil || text == "" {
		return instant, nil
	}
	if duration, err := yamlfile.ParseDuration(text); err == nil {
		return now.Add(-duration.Abs()), nil
	}
	for _, layout := range []string{time.TimeOnly, "15:04"} {
		if instant, err := time.Parse(time.DateOnly+layout, now.UTC().Format(time.DateOnly)+text); err == nil {
			if instant.After(now) {
				instant = instant.AddDate(0, 0, -1)
			}
			return instant, nil
		}
	}
	return time.Time{}, fmt.Errorf("--at %q is not a time such as 2030-06-01T20:15:00Z, 20:15:00 or 5m", text)
}
