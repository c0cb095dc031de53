// Command steer is the control plane's only binary: its roles, its operator commands and its simulators.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commandLine has one field per command. A command's Run method may take a context.Context, which SIGINT and
// SIGTERM cancel.
type commandLine struct {
	// Trials.
	Sim  simCommand  `cmd:"" group:"Trials" help:"Run a scenario in one process, in virtual time."`
	Fuzz fuzzCommand `cmd:"" group:"Trials" help:"Run small clusters through random faults, and check safety and liveness."`

	// Roles.
	Edge       edgeCommand     `cmd:"" group:"Roles" help:"Run an edge, which answers players."`
	Aggregator nodeCommand     `cmd:"" group:"Roles" help:"Run an aggregator, which summarizes telemetry."`
	Controller nodeCommand     `cmd:"" group:"Roles" help:"Run a controller, which plans and replicates decisions."`
	Ledger     nodeCommand     `cmd:"" group:"Roles" help:"Run a ledger, which replicates the budget and the settings."`
	PopAgent   popAgentCommand `cmd:"" group:"Roles" help:"Run a pop-agent, which takes PoP reports and grants admission."`

	// Set-up.
	Init      initCommand      `cmd:"" group:"Set-up" help:"Create a deployment's certificates, tokens and keys, and an example deployment file if there is none."`
	Bootstrap bootstrapCommand `cmd:"" group:"Set-up" help:"Create the store of a controller or ledger. Run it once, and only for a new deployment."`
	Rotate    rotateCommand    `cmd:"" group:"Set-up" help:"Replace the authority, a token or a key without an outage."`

	// Operation.

	// Analysis.
	Generate generateCommand `cmd:"" help:"Write random scenarios."`
	Bound    boundCommand    `cmd:"" help:"Compute the highest QoE that a scenario's capacity and cap allow. Needs clp."`
	Check    checkCommand    `cmd:"" help:"Check the promises against a recorded history."`

	Version versionCommand `cmd:"" help:"Print the version."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal terminates the process at once.
	context.AfterFunc(ctx, stop)
	command := kong.Parse(&commandLine{},
		kong.Name("steer"),
		kong.Description("A control plane that chooses the bitrate ceiling and delivery path of live video viewers."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}
