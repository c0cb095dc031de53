// Command steer is the control plane's only binary: its roles, its operator commands and its simulators.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commandLine has one field per command. A command's Run method may take a context.Context, which SIGINT and
// SIGTERM cancel.
type commandLine struct {
	// Trials.
	Up      upCommand      `cmd:"" group:"Trials" help:"Run a cluster of real processes with simulated viewers on this machine."`
	Sim     simCommand     `cmd:"" group:"Trials" help:"Run a scenario in one process, in virtual time."`
	Compare compareCommand `cmd:"" group:"Trials" help:"Run policies, caps or scenario variants side by side, and plot the results."`
	Fuzz    fuzzCommand    `cmd:"" group:"Trials" help:"Run small clusters through random faults, and check safety and liveness."`
	Bench   benchCommand   `cmd:"" group:"Trials" help:"Measure a cluster of real processes under load on this machine."`
	Cluster clusterCommand `cmd:"" group:"Trials" help:"Run a scenario on many machines."`
	Plant   plantCommand   `cmd:"" hidden:"" help:"Run simulated players or PoPs for a launcher."`

	// Roles.
	Edge            edgeCommand            `cmd:"" group:"Roles" help:"Run an edge, which answers players."`
	Aggregator      nodeCommand            `cmd:"" group:"Roles" help:"Run an aggregator, which summarizes telemetry."`
	Controller      nodeCommand            `cmd:"" group:"Roles" help:"Run a controller, which plans and replicates decisions."`
	Ledger          nodeCommand            `cmd:"" group:"Roles" help:"Run a ledger, which replicates the budget and the settings."`
	PopAgent        popAgentCommand        `cmd:"" group:"Roles" help:"Run a pop-agent, which takes PoP reports and grants admission."`
	Gate            gateCommand            `cmd:"" group:"Roles" help:"Run the gate beside a PoP's nginx, which enforces ceilings and admission."`
	PlaylistStandby playlistStandbyCommand `cmd:"" group:"Roles" help:"Run the CDNs' second origin for shared playlists, which holds the last ceilings while no edge answers."`

	PopReporter popReporterCommand `cmd:"" group:"Roles" help:"Report an nginx PoP's headroom and bytes, and ship its access log."`

	// Set-up.
	Init          initCommand          `cmd:"" group:"Set-up" help:"Create a deployment's certificates, tokens and keys, and an example deployment file if there is none."`
	Bootstrap     bootstrapCommand     `cmd:"" group:"Set-up" help:"Create the store of a controller or ledger. Run it once, and only for a new deployment."`
	Rotate        rotateCommand        `cmd:"" group:"Set-up" help:"Replace the authority, a token or a key without an outage."`
	Channel       channelCommand       `cmd:"" group:"Set-up" help:"Print the entry of channels that describes a packager's playlist or MPD."`
	Manifest      manifestCommand      `cmd:"" group:"Set-up" help:"Turn a packager's playlist or MPD into the steered one, and write the gate's stream map."`
	CDNConfig     cdnConfigCommand     `cmd:"" name:"cdn-config" group:"Set-up" help:"Print the configuration of a provider without a gate, with its signing keys."`
	CheckProvider checkProviderCommand `cmd:"" group:"Set-up" help:"Play one session through a provider, and name what is wrong in its set-up."`

	// Operation.
	Status    statusCommand       `cmd:"" group:"Operation" help:"Show the audience, the spend, the findings and the cluster."`
	Incidents incidentsCommand    `cmd:"" group:"Operation" help:"List the incidents of the last 7 days, with their causes and effects."`
	Explain   explainCommand      `cmd:"" group:"Operation" help:"Show why a cohort got a decision, from the audit log."`
	Spend     spendCommand        `cmd:"" group:"Operation" help:"Export the spend by window, provider and tier as CSV."`
	Invoice   invoiceCommand      `cmd:"" group:"Operation" help:"Print each provider's invoice of a billing month, by its contract."`
	Export    exportCommand       `cmd:"" group:"Operation" help:"Export start-up time, stalls, bitrate and spend by minute and group of viewers, as CSV or Parquet."`
	Report    reportCommand       `cmd:"" group:"Operation" help:"Write an HTML report of an event: audience, stalls, bitrate, spend, incidents and the canary."`
	Drain     drainCommand        `cmd:"" group:"Operation" help:"Move all viewers off PoPs or a provider."`
	Forbid    pathOverrideCommand `cmd:"" group:"Operation" help:"Keep cohorts off PoPs or a provider."`
	Pin       pathOverrideCommand `cmd:"" group:"Operation" help:"Keep cohorts on PoPs or a provider."`
	Limit     limitCommand        `cmd:"" group:"Operation" help:"Limit the bitrate ceiling of cohorts."`
	Overrides overridesCommand    `cmd:"" group:"Operation" help:"List the active drains, forbids, pins and limits."`
	Undo      undoCommand         `cmd:"" group:"Operation" help:"End an override before it expires."`
	Freeze    freezeCommand       `cmd:"" group:"Operation" help:"Stop all moves and hold all ceilings, even with no quorum."`
	Unfreeze  freezeCommand       `cmd:"" group:"Operation" help:"End a freeze."`
	Cap       capCommand          `cmd:"" group:"Operation" help:"Change the spend cap and target."`
	Mode      modeCommand         `cmd:"" group:"Operation" help:"Steer no session (shadow), a share (canary) or all (active)."`
	Settings  settingsCommand     `cmd:"" group:"Operation" help:"Check, show, apply or roll back the deployment file."`
	Resume    resumeCommand       `cmd:"" group:"Operation" help:"End the halt of the ledger and the shards after a restore."`

	// Storage.
	Audit   auditCommand   `cmd:"" group:"Storage" help:"Verify, replay or prune the audit log of a controller or ledger."`
	Backup  backupCommand  `cmd:"" group:"Storage" help:"Copy the audit log of a controller or ledger, which may be running."`
	Restore restoreCommand `cmd:"" group:"Storage" help:"Rebuild a controller or ledger from a backup, after all replicas were lost."`

	// Analysis.
	Generate generateCommand `cmd:"" group:"Analysis" help:"Write random scenarios."`
	Bound    boundCommand    `cmd:"" group:"Analysis" help:"Compute the highest QoE that a scenario's capacity and cap allow. Needs clp."`
	Check    checkCommand    `cmd:"" group:"Analysis" help:"Check the promises against a recorded history."`

	Version versionCommand `cmd:"" help:"Print the version."`
}

// BeforeResolve is kong's hook. It refuses a repeated flag that is no list, of which kong would keep the last value.
func (*commandLine) BeforeResolve(command *kong.Context) error {
	isGiven := map[*kong.Flag]bool{}
	for _, element := range command.Path {
		if flag := element.Flag; flag != nil && !flag.IsCumulative() {
			if isGiven[flag] {
				return fmt.Errorf("--%s takes one value, and is given more than once", flag.Name)
			}
			isGiven[flag] = true
		}
	}
	return nil
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal terminates the process at once.
	context.AfterFunc(ctx, stop)
	command := kong.Parse(&commandLine{},
		kong.Name("steer"),
		kong.Description("A control plane that chooses the bitrate ceiling and delivery path of live video viewers."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.OptionFunc(registerDecoders),
		kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}
