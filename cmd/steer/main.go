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

	// Roles.

	// Set-up.

	// Operation.

	// Analysis.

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
