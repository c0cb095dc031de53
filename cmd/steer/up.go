package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"

	"golang.org/x/term"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/loadtest"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/pki"
)

// The built-in incident has viewersPerCore viewers for each core, up to maxLocalViewers.
const (
	viewersPerCore  = 3000
	maxLocalViewers = 100_000
)

// outputFlags say where a run on real processes puts its results.
type outputFlags struct {
	Out     string `placeholder:"DIR" help:"The directory for report.json, series.csv, usage.json and logs (default: a new temporary one)."`
	History bool   `help:"Also write what the edges, the PoPs and the audit log recorded to DIR/history."`
}

type packedFlag struct {
	Packed bool `help:"Send the players' messages in packed batches, not on one TLS connection each. A scenario without conditions always does."`
}

type upCommand struct {
	Scenario string `placeholder:"FILE" help:"The scenario file (default: a built-in incident of three minutes, sized to this machine)."`
	scenarioOverrides
	outputFlags
	packedFlag
	PlayerAddress string `placeholder:"HOST:PORT" help:"The first edge's address for real players (default: a free port)."`
	playerFlags
	Demo            bool `help:"In place of a scenario, serve a page on which a real player shows a live stream. Needs ffmpeg, nginx and npm."`
	SharedPlaylists bool `help:"With --demo, steer a player without the module through shared playlists, and run no gate."`
}

// Run fails if a promise was broken.
func (c *upCommand) Run(ctx context.Context) error {
	if c.Demo {
		return c.runDemo(ctx)
	}
	if c.SharedPlaylists {
		return errors.New("--shared-playlists needs --demo")
	}
	s, err := c.selectScenario()
	if err != nil {
		return err
	}
	options := loadtest.LocalOptions{Scenario: s, PlayerAddress: c.PlayerAddress}
	options.Direct = !c.Packed
	// Real players do not trust the run's authority.
	options.AlwaysTLS = c.PlayerAddress == "" && !c.AnonymousSessions
	if c.AnonymousSessions {
		options.Arguments = map[config.Role][]string{config.RoleEdge: {"--anonymous-sessions"}}
	}
	result, err := c.runLocally(ctx, options)
	if err != nil {
		return err
	}
	return result.Err()
}

func (c *upCommand) selectScenario() (*scenario.Scenario, error) {
	if c.Scenario != "" {
		return c.loadScenario(c.Scenario)
	}
	s, err := scenario.LoadDemo()
	if err != nil {
		return nil, err
	}
	s.Audience.PeakViewers = min(viewersPerCore*runtime.GOMAXPROCS(0), maxLocalViewers)
	return s, c.apply(s)
}

// createDirectory applies the default of f.Out.
func (f *outputFlags) createDirectory() (err error) {
	if f.Out == "" {
		f.Out, err = os.MkdirTemp("", "steer-")
		return err
	}
	return os.MkdirAll(f.Out, 0o755)
}

// runLocally completes options, plays the scenario and prints the summary.
func (f *outputFlags) runLocally(ctx context.Context, options loadtest.LocalOptions) (_ *loadtest.Result, err error) {
	options.Binary, err = os.Executable()
	if err != nil {
		return nil, err
	}
	if err := f.createDirectory(); err != nil {
		return nil, err
	}
	options.OutputDirectory = f.Out
	options.KeepHistory = f.History
	options.Display = newDisplay()
	local, err := loadtest.NewLocal(options)
	if err != nil {
		return nil, err
	}
	defer local.Close()
	if err := printAddresses(local.Machine); err != nil {
		return nil, err
	}
	result, err := local.Complete(ctx)
	if err != nil {
		return nil, err
	}
	f.printSummary(result)
	return result, nil
}

func (f *outputFlags) printSummary(result *loadtest.Result) {
	fmt.Println()
	result.PrintSummary(os.Stdout)
	fmt.Printf("%-18s%s\n", "results", f.Out)
}

func newDisplay() *loadtest.Display {
	return &loadtest.Display{Output: os.Stdout, IsTerminal: term.IsTerminal(int(os.Stdout.Fd()))}
}

func printAddresses(machine *loadtest.Machine) error {
	s := machine.Run.Scenario
	secrets := machine.Run.GetSecretsDirectory()
	token, err := pki.ReadToken(secrets, pki.ReadOnly)
	if err != nil {
		return err
	}
	firstNodes := map[config.Role]config.Node{}
	for _, node := range slices.Backward(machine.Deployment.Nodes) {
		firstNodes[node.Role] = node
	}
	fmt.Printf("Playing %s for %v: %d viewers, %d PoPs, %d control-plane processes.\n",
		s.Name, s.Duration, s.Audience.PeakViewers, len(machine.Deployment.Pops), len(machine.Deployment.Nodes))
	fmt.Printf("dashboard  %s/#token=%s\n", pki.BuildBaseURL(firstNodes[config.RoleLedger].AdminAddress), token)
	playerURL := pki.BuildBaseURL(firstNodes[config.RoleEdge].PublicAddress)
	if machine.Run.Plan.AlwaysTLS {
		playerURL = "https://" + firstNodes[config.RoleEdge].PublicAddress
	}
	fmt.Printf("players    %s\n", playerURL)
	fmt.Printf("commands   export STEER_DEPLOYMENT=%s STEER_SECRETS=%s\n\n", machine.Cluster.GetDeploymentPath(), secrets)
	return nil
}
