// Testbed plays a scenario with real players, which fetch real bytes from nginx PoPs over links that the kernel
// shapes. It does so with and without steer, and prints the results beside the simulator's. Run it in the repository's
// root directory; docs/players.md lists what it needs.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/alecthomas/kong"

	"kiwara.example/steer/internal/lab/sim/scenario"
)

const (
	reportName = "report.json"
	// seedCount is the number of simulations that are averaged, since so few viewers vary much from seed to seed.
	seedCount = 20
)

// result has two members of the simulator's report, and what only real players have.
type result struct {
	StallRatio             float64            `json:"stall_ratio"`
	MeanBitrateKbps        float64            `json:"mean_bitrate_kbps"`
	StalledSecondsByPlayer map[string]float64 `json:"stalled_seconds_by_player"`
	FatalErrors            []string           `json:"fatal_errors"`
}

type compareCommand struct {
	Out      string `required:"" type:"path" placeholder:"DIR" help:"A new directory for the logs and reports."`
	Scenario string `default:"tools/testbed/testbed.yaml" type:"existingfile" help:"The scenario to play."`
	Runs     int    `default:"3" help:"The number of runs with steer, and without."`
}

type playCommand struct {
	Binary   string `arg:""`
	Scenario string `arg:""`
	Policy   string `arg:"" enum:"mpc,static"`
	Out      string `required:""`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var commands struct {
		Compare compareCommand `cmd:"" default:"withargs" help:"Run the simulator and the testbed, with and without steer."`
		Play    playCommand    `cmd:"" hidden:""`
	}
	parsed := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}

// Run prints a line for each policy's simulations, and for each real run.
func (c *compareCommand) Run() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if err := os.Mkdir(c.Out, 0o755); err != nil {
		return err
	}
	binary := filepath.Join(c.Out, "steer")
	if output, err := exec.Command("go", "build", "-o", binary, "./cmd/steer").CombinedOutput(); err != nil {
		return fmt.Errorf("build steer: %w: %s", err, output)
	}
	policies := []string{"static", "mpc"}
	fmt.Printf("%-10s %-7s %12s %7s %13s\n", "world", "policy", "stalled, ppm", "kbit/s", "fatal errors")
	for _, policy := range policies {
		var mean result
		for seed := 1; seed <= seedCount; seed++ {
			r, err := c.runProgram(fmt.Sprintf("simulator-%s-%d", policy, seed), binary, "sim", c.Scenario, "--policy", policy, "--seed", strconv.Itoa(seed))
			if err != nil {
				return err
			}
			mean.StallRatio += r.StallRatio / seedCount
			mean.MeanBitrateKbps += r.MeanBitrateKbps / seedCount
		}
		printResult("simulator", policy, mean)
	}
	for run := 1; run <= c.Runs; run++ {
		for _, policy := range policies {
			r, err := c.runProgram(fmt.Sprintf("testbed-%s-%d", policy, run), "unshare", "--map-root-user", "--net", self, "play", binary, c.Scenario, policy)
			if err != nil {
				return err
			}
			printResult(fmt.Sprintf("run %d", run), policy, r)
		}
	}
	return nil
}

// runProgram gives program the subdirectory name as --out, and returns the report that it writes there.
func (c *compareCommand) runProgram(name, program string, arguments ...string) (r result, err error) {
	directory := filepath.Join(c.Out, name)
	output, runErr := exec.Command(program, append(arguments, "--out", directory)...).CombinedOutput()
	report, err := os.ReadFile(filepath.Join(directory, reportName))
	// A simulation that breaks a promise fails, and the static policy makes none.
	if err != nil || runErr != nil && !slices.Contains(arguments, "static") {
		return r, fmt.Errorf("%s: %w: %s", name, cmp.Or(runErr, err), output)
	}
	err = json.Unmarshal(report, &r)
	return r, err
}

func printResult(world, policy string, r result) {
	fmt.Printf("%-10s %-7s %12.0f %7.0f %13d\n", world, policy, 1e6*r.StallRatio, r.MeanBitrateKbps, len(r.FatalErrors))
}

// Run plays the scenario once, in the current network namespace.
func (c *playCommand) Run(ctx context.Context) error {
	s, err := scenario.Load(c.Scenario)
	if err != nil {
		return err
	}
	if err := os.Mkdir(c.Out, 0o755); err != nil {
		return err
	}
	r, err := playScenario(ctx, s, c.Binary, c.Out, c.Policy != "static")
	if err != nil {
		return err
	}
	report, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(c.Out, reportName), report, 0o644)
}
