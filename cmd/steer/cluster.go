package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"kiwara.example/steer/internal/config/yamlfile"
	"kiwara.example/steer/internal/lab/loadtest"
	"kiwara.example/steer/internal/lab/supervision"
)

type clusterCommand struct {
	Prepare clusterPrepareCommand `cmd:"" help:"Write the run directory that every machine needs, and print which host runs what."`
	Start   clusterStartCommand   `cmd:"" help:"Run this machine's part until the scenario ends."`
	Merge   clusterMergeCommand   `cmd:"" help:"Merge the machines' results and check the promises."`
}

type runFlag struct {
	RunDirectory string `name:"run" required:"" placeholder:"DIR" help:"The run directory."`
}

type clusterPrepareCommand struct {
	Scenario string `arg:"" help:"The scenario file. Its cluster section sets the numbers of nodes, shards and replicas."`
	Hosts    string `required:"" placeholder:"FILE" help:"One line per machine: NAME SITE JOBS [CORES]. JOBS is control, plant, or a comma-separated list of roles, players and pops."`
	runFlag
	scenarioOverrides
	packedFlag
	PackedShare     float64 `placeholder:"SHARE" help:"Send the messages of only this share of the players in packed batches, from one further process per 50,000."`
	PlayerProcesses uint16  `placeholder:"N" help:"Number of player processes (default: one per 16,000 viewers, or for packed batches one per free core of the plant's hosts)."`
	PopProcesses    uint16  `placeholder:"N" help:"Number of PoP processes (default: one per 12 player processes)."`
	FirstPort       uint16  `default:"7000" help:"The lowest of the consecutive ports that each host uses."`
}

func (c *clusterPrepareCommand) Run() error {
	s, err := c.loadScenario(c.Scenario)
	if err != nil {
		return err
	}
	data, err := yamlfile.Read(c.Hosts)
	if err != nil {
		return err
	}
	hosts, err := loadtest.ParseHosts(c.Hosts, string(data))
	if err != nil {
		return err
	}
	size := loadtest.PlantSize{PlayerProcessCount: int(c.PlayerProcesses), PopProcessCount: int(c.PopProcesses)}
	size.Direct, size.PackedShare = !c.Packed, c.PackedShare
	plan, err := loadtest.PrepareHosts(c.RunDirectory, s, hosts, size, int(c.FirstPort))
	if err != nil {
		return err
	}
	for _, machine := range plan.Machines {
		fmt.Println(machine.String())
	}
	return nil
}

type clusterStartCommand struct {
	runFlag
	Host      string `required:"" placeholder:"NAME" help:"This machine's name in the hosts file."`
	Start     int64  `required:"" placeholder:"SECONDS" help:"Unix time of scenario time 0, the same on all machines. At the first start it should be at least 20 s away, or 35 s for a scenario with conditions."`
	Bootstrap bool   `help:"Create the stores of this machine's replicas. Give it at the first start, and never after a crash or to a replacement machine."`
	Data      string `required:"" placeholder:"DIR" help:"The directory for the nodes' state."`
	Out       string `required:"" placeholder:"DIR" help:"The directory for this machine's logs and history. Keep it across restarts."`
	Archive   string `placeholder:"FILE" help:"At the end, pack the results into this file, whose name must end in .tar.zst."`
	Serve     bool   `help:"At the end, serve the results to steer cluster merge --pull, until SIGTERM."`
}

func (c *clusterStartCommand) Run(ctx context.Context) error {
	if c.Archive != "" && !strings.HasSuffix(c.Archive, loadtest.ArchiveSuffix) {
		return fmt.Errorf("--archive %s does not end in %s", c.Archive, loadtest.ArchiveSuffix)
	}
	run, loadErr := loadtest.LoadRun(c.RunDirectory)
	binary, binaryErr := os.Executable()
	if err := errors.Join(loadErr, binaryErr); err != nil {
		return err
	}
	machine, err := loadtest.NewMachine(loadtest.MachineOptions{
		Run: run, Host: strings.ToLower(c.Host), Binary: binary, Start: time.Unix(c.Start, 0), Bootstrap: c.Bootstrap,
		DataDirectory: c.Data, OutputDirectory: c.Out, Display: newDisplay(),
	})
	if err != nil {
		return err
	}
	if err := machine.Play(ctx); err != nil {
		return err
	}
	if c.Archive != "" {
		if err := machine.WriteArchive(c.Archive); err != nil {
			return err
		}
	}
	fmt.Println("The results are complete.")
	if c.Serve && ctx.Err() == nil {
		return machine.ServeResults(ctx)
	}
	return nil
}

type clusterMergeCommand struct {
	runFlag
	Archives string `xor:"source" required:"" placeholder:"DIR" help:"Read every .tar.zst file below this directory."`
	Pull     bool   `xor:"source" required:"" help:"Fetch the results from the machines that were started with --serve."`
	outputFlags
}

// Run fails if a promise was broken or the load generator fell behind real time.
func (c *clusterMergeCommand) Run(ctx context.Context) error {
	run, err := loadtest.LoadRun(c.RunDirectory)
	if err != nil {
		return err
	}
	if err := c.createDirectory(); err != nil {
		return err
	}
	unpacked, err := os.MkdirTemp(c.Out, "unpacked-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(unpacked)
	var directories []string
	if c.Pull {
		directories, err = loadtest.PullResults(ctx, run, unpacked, func(err error) { fmt.Fprintln(os.Stderr, "warning:", err) })
	} else {
		directories, err = loadtest.UnpackResults(c.Archives, unpacked)
	}
	if err != nil {
		return err
	}
	result, err := loadtest.Merge(run, directories, c.Out, c.History)
	if err != nil {
		return err
	}
	c.printSummary(result)
	return reportUsage(result)
}

// plantCommand is started by a launcher only.
type plantCommand struct {
	Job   loadtest.Job `arg:"" enum:"players,pops"`
	Index int          `arg:""`
	runFlag
	StartMs    int64  `required:""`
	Out        string `required:""`
	Supervised bool   `required:""`
}

func (c *plantCommand) Run(ctx context.Context) error {
	run, err := loadtest.LoadRun(c.RunDirectory)
	if err != nil {
		return err
	}
	supervisor, err := supervision.Open(os.Stdin, os.Stdout)
	if err != nil {
		return err
	}
	return loadtest.RunWorker(ctx, run, loadtest.Worker{Job: c.Job, Index: c.Index}, time.UnixMilli(c.StartMs), c.Out, supervisor)
}
