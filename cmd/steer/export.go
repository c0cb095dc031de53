package main

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/admin/export"
	"kiwara.example/steer/internal/runtime/pki"
)

// eventFlags belong to the commands that write the record of a range of time.
type eventFlags struct {
	deploymentFlags
	From   time.Time `help:"Start at this UTC date or time, such as 2030-06-01 or 2030-06-01T19:00:00+01:00." placeholder:"DATE"`
	Until  time.Time `help:"End at this UTC date or time." placeholder:"DATE"`
	Output string    `help:"Write this file, and not the standard output." placeholder:"FILE" short:"o" type:"path"`
}

func (f *eventFlags) fetchEvent(ctx context.Context) (*admin.Client, *export.Event, error) {
	client, err := (&clientFlags{deploymentFlags: f.deploymentFlags}).newClient(pki.ReadOnly)
	if err != nil {
		return nil, nil, err
	}
	event, err := client.GetEvent(ctx, f.From, f.Until)
	return client, event, err
}

// writeOutput replaces the output file only once write has succeeded, so that no incomplete file passes for a whole one.
func (f *eventFlags) writeOutput(write func(io.Writer) error) error {
	writeBuffered := func(file *os.File) error {
		buffer := bufio.NewWriterSize(file, 1<<20)
		return errors.Join(write(buffer), buffer.Flush())
	}
	if f.Output == "" || f.Output == "-" {
		return writeBuffered(os.Stdout)
	}
	// A rename would replace a device, a pipe or a symbolic link.
	if info, err := os.Lstat(f.Output); err == nil && !info.Mode().IsRegular() {
		file, err := os.Create(f.Output)
		if err != nil {
			return err
		}
		return errors.Join(writeBuffered(file), file.Close())
	}
	file, err := os.Create(f.Output + ".partial")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(writeBuffered(file), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), f.Output)
}

type exportCommand struct {
	eventFlags
	Format string `help:"csv or parquet. The default is parquet if the output's name ends with .parquet." enum:"csv,parquet," default:""`
}

func (c *exportCommand) Run(ctx context.Context) error {
	_, event, err := c.fetchEvent(ctx)
	if err != nil {
		return err
	}
	if c.Format == "parquet" || c.Format == "" && strings.EqualFold(filepath.Ext(c.Output), ".parquet") {
		return c.writeOutput(event.WriteParquet)
	}
	return c.writeOutput(event.WriteCSV)
}

type reportCommand struct{ eventFlags }

func (c *reportCommand) Run(ctx context.Context) error {
	client, event, err := c.fetchEvent(ctx)
	if err != nil {
		return err
	}
	if event.Incidents, err = client.GetIncidents(ctx, time.Time{}); err != nil {
		return err
	}
	return c.writeOutput(event.WriteReport)
}
