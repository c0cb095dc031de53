package main

import (
	"errors"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/archive"
	"kiwara.example/steer/internal/storage/audit"
	"kiwara.example/steer/internal/storage/vfs"
)

type auditCommand struct {
	Verify auditVerifyCommand `cmd:"" help:"Check every record, and name the first that is damaged, missing or altered."`
	Replay auditReplayCommand `cmd:"" help:"Print the decisions of the shards, or the records of the ledger, as JSON lines."`
	Prune  auditPruneCommand  `cmd:"" help:"Delete old records. Run it on every replica."`
}

type dataDirectoryArgument struct {
	Directory string `arg:"" type:"existingdir" help:"The data directory of a controller or ledger, or a backup."`
}

func (a dataDirectoryArgument) getDirectory() archive.Directory {
	return archive.Directory{FileSystem: vfs.Default, Path: a.Directory}
}

type auditVerifyCommand struct{ dataDirectoryArgument }

func (c *auditVerifyCommand) Run() error { return printAuditResults(c.getDirectory().Verify()) }

// printAuditResults prints the valid part of each log, and returns err.
func printAuditResults(results []archive.Result, err error) error {
	if len(results) == 0 {
		if err == nil {
			fmt.Println("The controller has no shard, and no records.")
		}
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "GROUP\tRECORDS\tFROM\tUNTIL\tHASH\tRESULT")
	for _, result := range results {
		verdict := "ok"
		if result.Err != nil {
			verdict = "FAILED"
		}
		if result.FirstAt == 0 {
			fmt.Fprintf(table, "%d\tnone\t\t\t\t%s\n", result.Group, verdict)
			continue
		}
		fmt.Fprintf(table, "%d\t%d-%d\t%s\t%s\t%x\t%s\n", result.Group, result.FirstIndex, result.Last.Index,
			result.FirstAt.Time().Format(time.RFC3339), result.LastAt.Time().Format(time.RFC3339), result.Last.Hash[:8], verdict)
	}
	return errors.Join(err, table.Flush())
}

type auditReplayCommand struct {
	dataDirectoryArgument
	Group []uint32  `help:"Shard numbers to replay (default: all)." placeholder:"N"`
	From  time.Time `help:"Earliest time, such as 2027-01-08T20:00:00Z." placeholder:"TIME"`
	Until time.Time `help:"Latest time." placeholder:"TIME"`
}

func (c *auditReplayCommand) Run() error {
	selection := archive.Selection{Groups: c.Group, From: audit.Beginning, Until: audit.End}
	if !c.From.IsZero() {
		selection.From = clock.FromTime(c.From)
	}
	if !c.Until.IsZero() {
		selection.Until = clock.FromTime(c.Until)
	}
	if selection.Until < selection.From {
		return fmt.Errorf("--until %s is before --from %s", c.Until.Format(time.RFC3339), c.From.Format(time.RFC3339))
	}
	return c.getDirectory().Replay(os.Stdout, selection)
}

type auditPruneCommand struct {
	dataDirectoryArgument
	Before time.Time `required:"" help:"Delete whole segments of records before this time, such as 2027-01-01T00:00:00Z." placeholder:"TIME"`
}

func (c *auditPruneCommand) Run() error {
	results, err := c.getDirectory().Prune(clock.FromTime(c.Before))
	for _, result := range results {
		if result.Err == nil {
			fmt.Printf("group %d starts at record %d\n", result.Group, result.FirstIndex)
		}
	}
	return err
}

type backupCommand struct {
	dataDirectoryArgument
	Destination string `arg:"" type:"path" help:"A new directory for the backup."`
}

func (c *backupCommand) Run() error {
	return printAuditResults(c.getDirectory().BackUp(archive.Directory{FileSystem: vfs.Default, Path: c.Destination}))
}
