package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// The names under which evaluate.sh records variants.
const (
	staticVariant  = "static"
	oldVariant     = "old"
	oneStepVariant = "one-step"
)

type goalsCommand struct {
	Directory string `arg:"" type:"existingdir" help:"Holds the output of evaluate.sh, in files whose names start with that of their study."`
}

// goal is a limit on a figure of some runs.
type goal struct {
	name    string
	runs    runs
	measure figure
	// The goal is met if the figure is in [low, high].
	low, high float64
}

func requireAtMost(name string, r runs, measure figure, limit float64) goal {
	return goal{name, r, measure, math.Inf(-1), limit}
}

func requireAtLeast(name string, r runs, measure figure, limit float64) goal {
	return goal{name, r, measure, limit, math.Inf(1)}
}

// Run prints one row for each goal.
func (c *goalsCommand) Run() error {
	studies := map[string]runs{}
	for _, name := range []string{"incidents", "old", "sweeps", "hour"} {
		paths, err := filepath.Glob(filepath.Join(c.Directory, name+"*"))
		if err != nil {
			return err
		}
		studies[name], err = readRuns(paths)
		if err != nil {
			return err
		}
	}
	fmt.Println("| goal | limit | result | worst seed | verdict |\n|---|---|---|---|---|")
	goals := slices.Concat(listIncidentGoals(slices.Concat(studies["incidents"], studies["old"])), listSweepGoals(studies["sweeps"]))
	all := slices.Concat(studies["incidents"], studies["sweeps"], studies["hour"])
	goals = append(goals,
		requireAtLeast("share of a binding hourly cap spent", studies["hour"], averageOver(func(r result) float64 { return r.SpendRatio }), 0.97),
		requireAtMost("violations by guarded policies", all.filter(func(r result) bool { return r.Variant != staticVariant }),
			sumOver(func(r result) float64 { return float64(r.Violations.Sum()) }), 0))
	for _, g := range goals {
		g.printRow(os.Stdout)
	}
	return nil
}

func (g goal) printRow(output io.Writer) {
	value := g.measure(g.runs)
	if len(g.runs) == 0 || math.IsNaN(value) {
		fmt.Fprintf(output, "| %s | | | | not run |\n", g.name)
		return
	}
	limit := fmt.Sprintf("at least %g", g.low)
	selectWorse := math.Min
	if math.IsInf(g.low, -1) {
		limit = fmt.Sprintf("at most %g", g.high)
		selectWorse = math.Max
	}
	worst := value
	for _, seed := range g.runs.groupBy(getSeed) {
		if seedValue := g.measure(seed); !math.IsNaN(seedValue) {
			worst = selectWorse(worst, seedValue)
		}
	}
	verdict := "met"
	if value < g.low || value > g.high {
		verdict = "missed"
	}
	fmt.Fprintf(output, "| %s | %s | %.4g | %.4g | %s |\n", g.name, limit, value, worst, verdict)
}

func listIncidentGoals(all runs) (goals []goal) {
	isGenerated := func(r result) bool { return strings.HasPrefix(r.Scenario, "generated") }
	steady := all.selectScenario("steady")
	for _, set := range []struct {
		name string
		runs runs
	}{
		{"shipped: ", all.filter(func(r result) bool { return !isGenerated(r) && r.Scenario != "steady" })},
		{"generated: ", all.filter(isGenerated)},
	} {
		for _, baseline := range []struct {
			name          string
			maxStallRatio float64
		}{{staticVariant, 0.05}, {oldVariant, 0.1}, {"bandit", 0.5}} {
			goals = append(goals,
				requireAtMost(set.name+"stalls / "+baseline.name, set.runs, divideBy(baseline.name, runs.computeStalls), baseline.maxStallRatio),
				requireAtLeast(set.name+"bitrate / "+baseline.name, set.runs, divideBy(baseline.name, averageOver(getBitrate)), 1))
		}
		goals = append(goals,
			requireAtMost(set.name+"recovery / static", set.runs, divideBy(staticVariant, sumOver(getRecovery)), 0.1),
			requireAtLeast(set.name+"qoe - static", set.runs, subtractQoE(staticVariant), 0.15),
			requireInEachCase(set.name+"qoe - static", set.runs, subtractQoE(staticVariant), 0),
			requireAtLeast(set.name+"qoe - reactive", set.runs, subtractQoE("reactive"), 0),
			requireAtMost(set.name+"stalls / reactive", set.runs, divideBy("reactive", runs.computeStalls), 1),
			requireAtMost(set.name+"ungated arrivals / static", set.runs, divideBy(staticVariant, sumOver(getUngatedArrivals)), 0.5))
	}
	return append(goals,
		requireAtMost("provider-outage: stalls / reactive", all.selectScenario("provider-outage"), divideBy("reactive", runs.computeStalls), 0.5),
		requireAtMost("stalls / one step", all, divideBy(oneStepVariant, runs.computeStalls), 1),
		requireAtLeast("qoe - one step", all, subtractQoE(oneStepVariant), -0.01),
		requireAtMost("steady: start-up p99 - static, s", steady, subtractBaseline(staticVariant, averageOver(getStartup)), 0.5),
		requireAtMost("steady: rung switches / static", steady, divideBy(staticVariant, averageOver(getSwitches)), 1.2),
		requireAtMost("highest decision latency p99, ms", all.selectVariant(mainVariant), findHighestLatency, 1500))
}

func listSweepGoals(all runs) (goals []goal) {
	main := all.selectVariant(mainVariant)
	caps := []world{"cap=0.5", "cap=0.75", "cap=1", "cap=1.5", "cap=2"}
	capacities := []world{"capacity=0.7", unchangedWorld, "capacity=1.3"}
	swept := all.selectCasesOf(all.selectVariant(staticVariant)).filter(func(r result) bool { return strings.Contains(string(r.World), "=") || r.World == unchangedWorld })
	goals = append(goals,
		requireInEachScenario("qoe gain of more money", main, findLowestGain(caps), -0.01),
		requireInEachScenario("qoe gain of more capacity", main, findLowestGain(capacities), -0.01),
		requireInEachCase("sweeps: qoe - static", swept, subtractQoE(staticVariant), -0.01))
	for _, name := range []world{"basic", "commercial", "standard", "untuned", "polling"} {
		goals = append(goals, requireAtMost(string(name)+": stalls / static", all.selectWorld(name), divideBy(staticVariant, runs.computeStalls), 0.2))
	}
	return append(goals, requireAtMost("qoe that misreports cost the others", main, func(r runs) float64 {
		truthful := r.selectWorld("misreporting=0.1").computeMean(func(run result) float64 { return run.Players["truthful"].QoE })
		return r.selectWorld(unchangedWorld).computeMean(getQoE) - truthful
	}, 0.01))
}

func requireInEachScenario(name string, r runs, measure figure, limit float64) goal {
	return requireInWorstGroup(name, r, measure, limit, func(run result) string { return run.Scenario })
}

func requireInEachCase(name string, r runs, measure figure, limit float64) goal {
	return requireInWorstGroup(name, r, measure, limit, func(run result) string { return run.Scenario + ", " + string(run.World) })
}

// requireInWorstGroup returns the goal of the group of r with the lowest figure. Its name counts the groups below limit.
func requireInWorstGroup(name string, r runs, measure figure, limit float64, getKey func(result) string) goal {
	groups := slices.DeleteFunc(r.groupBy(getKey), func(group runs) bool { return math.IsNaN(measure(group)) })
	if len(groups) == 0 {
		return requireAtLeast(name, nil, measure, limit)
	}
	missedCount := 0
	for _, group := range groups {
		if measure(group) < limit {
			missedCount++
		}
	}
	worst := slices.MinFunc(groups, func(a, b runs) int { return cmp.Compare(measure(a), measure(b)) })
	return requireAtLeast(fmt.Sprintf("%s, lowest (%s; %d of %d miss)", name, getKey(worst[0]), missedCount, len(groups)), worst, measure, limit)
}
