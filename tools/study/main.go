// Command study is a development tool that evaluates and tunes policies over many simulated scenarios.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"

	"github.com/alecthomas/kong"
)

var commands struct {
	Run       runCommand       `cmd:"" help:"Simulate each variant on each scenario and seed, and print one JSON line per run."`
	Summarize summarizeCommand `cmd:"" help:"Print Markdown tables from the output of run."`
	Matrix    matrixCommand    `cmd:"" help:"Run a steer binary on each scenario, seed and policy, and print one table."`
	Goals     goalsCommand     `cmd:"" help:"Compare the output of evaluate.sh with the goals of the controller."`
	Spend     spendCommand     `cmd:"" help:"Print how much of each budget window's cap mpc spends, and whether that cap binds. It needs clp."`
	Perturb   perturbCommand   `cmd:"" help:"Run one round of the parameter search, and print one JSON line per pair of runs."`
	Fit       fitCommand       `cmd:"" help:"Print the next center of the search from the output of perturb."`
}

func main() {
	// A simulation's live heap is small, so collecting less often saves time at little cost.
	debug.SetGCPercent(300)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	parsed := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}
