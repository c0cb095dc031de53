package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os/user"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/yamlfile"
	"kiwara.example/steer/internal/runtime/pki"
)

// authorFlags belong to every command that changes something.
type authorFlags struct {
	clientFlags
	Author string `help:"Who makes the change (default: your user name)." env:"STEER_AUTHOR"`
	Reason string `help:"Why, for the record. Required." placeholder:"TEXT"`
}

func (f *authorFlags) getAuthor() string {
	if f.Author != "" {
		return f.Author
	}
	if current, err := user.Current(); err == nil {
		return current.Username
	}
	return ""
}

// changeFlags belong to the commands that make a new settings version.
type changeFlags struct {
	authorFlags
	DryRun    bool   `help:"Say what would change, how many viewers it moves and what it costs, and change nothing."`
	IfVersion uint64 `help:"Change nothing unless this is the newest settings version. It lets a file revert earlier changes." placeholder:"N"`
}

func (f *changeFlags) buildChange() admin.Change {
	if f.DryRun && f.Reason == "" {
		f.Reason = "dry run"
	}
	return admin.Change{Author: f.getAuthor(), Reason: f.Reason, DryRun: f.DryRun, IfVersion: f.IfVersion}
}

func (f *changeFlags) submit(ctx context.Context, request admin.ChangeRequest) error {
	if f.Reason == "" {
		return errors.New("--reason is required, unless --dry-run is set")
	}
	client, err := f.newClient(pki.Admin)
	if err != nil {
		return err
	}
	result, err := client.Submit(ctx, request)
	if err != nil {
		return err
	}
	return printResult(&f.clientFlags, result, admin.PrintChange)
}

type overrideFlags struct {
	changeFlags
	For time.Duration `help:"When the override expires, such as 30m or 2d." default:"1h" placeholder:"DURATION"`
}

func (f *overrideFlags) submitOverride(ctx context.Context, request admin.OverrideRequest) error {
	request.Change = f.buildChange()
	request.DurationSeconds = uint32(min(max(f.For.Seconds(), 0), math.MaxUint32))
	return f.submit(ctx, request)
}

type drainCommand struct {
	overrideFlags
	Pops     []string `arg:"" optional:"" help:"PoP names, or globs such as 'alpha-north-*'."`
	Provider string   `help:"Select all PoPs of this provider."`
}

func (c *drainCommand) Run(ctx context.Context) error {
	return c.submitOverride(ctx, admin.OverrideRequest{Kind: settings.KindDrain, Pops: c.Pops, Provider: c.Provider})
}

// pathOverrideCommand adds an override of the kind that the command is named after.
type pathOverrideCommand struct {
	Cohorts string `arg:"" help:"A glob of the form REGION/ISP/DEVICE, such as 'north/*/tv'."`
	drainCommand
}

func (c *pathOverrideCommand) Run(ctx context.Context, command *kong.Context) error {
	return c.submitOverride(ctx, admin.OverrideRequest{Kind: command.Selected().Name, Cohorts: c.Cohorts, Pops: c.Pops, Provider: c.Provider})
}

type limitCommand struct {
	overrideFlags
	Cohorts string `arg:"" help:"A glob of the form REGION/ISP/DEVICE, such as 'north/*/tv'."`
	Kbps    uint32 `arg:"" help:"The highest ceiling, in kbit/s."`
	Channel string `help:"Limit only the viewers of this channel."`
}

func (c *limitCommand) Run(ctx context.Context) error {
	return c.submitOverride(ctx, admin.OverrideRequest{Kind: settings.KindLimit, Cohorts: c.Cohorts, CeilingKbps: c.Kbps, Channel: c.Channel})
}

type undoCommand struct {
	changeFlags
	ID uint64 `arg:"" help:"The override's ID, as steer overrides lists it."`
}

func (c *undoCommand) Run(ctx context.Context) error {
	return c.submit(ctx, admin.UndoRequest{Change: c.buildChange(), ID: c.ID})
}

type capCommand struct {
	changeFlags
	Dollars    float64  `arg:"" help:"The hard cap per window."`
	Target     *float64 `help:"The spend to aim at; the rest is a reserve (default: the same share of the cap as now)." placeholder:"DOLLARS"`
	NextWindow bool     `help:"Keep the cap of the current window. Joiners and shared playlists must fit a lower one at once."`
}

func (c *capCommand) Run(ctx context.Context) error {
	return c.submit(ctx, admin.CapRequest{Change: c.buildChange(), CapDollars: c.Dollars, TargetDollars: c.Target, FromNextWindow: c.NextWindow})
}

type modeCommand struct {
	changeFlags
	Mode  config.Mode `arg:"" enum:"shadow,canary,active" help:"One of ${enum}."`
	Share float64     `arg:"" optional:"" help:"The share of sessions that a canary steers, such as 0.05."`
}

func (c *modeCommand) Run(ctx context.Context) error {
	return c.submit(ctx, admin.ModeRequest{Change: c.buildChange(), Mode: c.Mode, CanaryShare: c.Share})
}

// freezeCommand freezes or unfreezes, as the command is named.
type freezeCommand struct{ authorFlags }

func (c *freezeCommand) Run(ctx context.Context, command *kong.Context) error {
	client, err := c.newClient(pki.NodeAPI)
	if err != nil {
		return err
	}
	request := admin.FreezeRequest{IsFrozen: command.Selected().Name == "freeze", Author: c.getAuthor(), Reason: c.Reason}
	result, err := client.SetFreeze(ctx, request)
	if err != nil {
		return err
	}
	if err := printResult(&c.clientFlags, result, admin.PrintFreeze); err != nil {
		return err
	}
	return result.CheckEdges()
}

type resumeCommand struct {
	authorFlags
	Timeout time.Duration `help:"How long to wait until the ledger and every shard run." default:"30s"`
}

func (c *resumeCommand) Run(ctx context.Context) error {
	client, err := c.newClient(pki.Admin)
	if err != nil {
		return err
	}
	deployment, err := c.loadDeployment()
	if err != nil {
		return err
	}
	request := admin.ResumeRequest{Author: c.getAuthor(), Reason: c.Reason, Controllers: admin.ListControllerAddresses(deployment)}
	result, err := client.Resume(ctx, request, c.Timeout)
	if err != nil {
		return err
	}
	if err := printResult(&c.clientFlags, result, admin.PrintResume); err != nil || len(result.Errors) == 0 {
		return err
	}
	return errors.New(strings.Join(result.Errors, "\n"))
}

type settingsCommand struct {
	Check    settingsCheckCommand    `cmd:"" help:"Validate the deployment file, with no running node."`
	Show     settingsShowCommand     `cmd:"" help:"Print a version as a deployment file."`
	History  settingsHistoryCommand  `cmd:"" help:"List the versions, with author, reason and changes."`
	Apply    settingsApplyCommand    `cmd:"" help:"Make the deployment file the next version."`
	Rollback settingsRollbackCommand `cmd:"" help:"Make an earlier version the next one. Nodes and overrides stay as they are."`
}

type settingsCheckCommand struct {
	deploymentFlags
	File string `arg:"" optional:"" help:"The file to validate, in place of --deployment."`
}

func (c *settingsCheckCommand) Run() error {
	c.Deployment = cmp.Or(c.File, c.Deployment)
	deployment, err := c.checkDeployment(admin.CheckPolicy, settings.CheckStoredSize)
	if err != nil {
		return err
	}
	printWarnings(deployment)
	fmt.Printf("%s is valid: %d cohorts, %d PoPs, %d nodes, and a cap of $%v per %v\n", c.Deployment,
		len(deployment.Regions)*len(deployment.ISPs)*len(deployment.DeviceClasses), len(deployment.Pops), len(deployment.Nodes),
		deployment.Budget.CapDollars, deployment.Budget.Window)
	return nil
}

type settingsShowCommand struct {
	clientFlags
	Version uint64 `arg:"" optional:"" help:"The default is the newest."`
}

func (c *settingsShowCommand) Run(ctx context.Context) error {
	return runQuery(ctx, &c.clientFlags,
		func(client *admin.Client, ctx context.Context) (admin.Version, error) {
			return client.GetSettings(ctx, c.Version)
		},
		admin.PrintSettings)
}

type settingsHistoryCommand struct{ clientFlags }

func (c *settingsHistoryCommand) Run(ctx context.Context) error {
	return runQuery(ctx, &c.clientFlags, (*admin.Client).GetHistory, admin.PrintHistory)
}

type settingsApplyCommand struct{ confirmedChangeFlags }

func (c *settingsApplyCommand) Run(ctx context.Context) error {
	data, err := yamlfile.Read(c.Deployment)
	if err != nil {
		return err
	}
	return c.submitConfirmed(ctx, func(change admin.Change) admin.ChangeRequest {
		return admin.SettingsRequest{Change: change, FileName: c.Deployment, YAML: string(data)}
	})
}

type settingsRollbackCommand struct {
	confirmedChangeFlags
	Version uint64 `arg:"" help:"The version to restore, as steer settings history lists it."`
}

func (c *settingsRollbackCommand) Run(ctx context.Context) error {
	return c.submitConfirmed(ctx, func(change admin.Change) admin.ChangeRequest {
		return admin.RollbackRequest{Change: change, Version: c.Version}
	})
}
