package fuzz

import (
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/oracle"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	nodeLossStream      = 95
	nodeLossProbability = 0.02
	// The node is killed at nodeLossSecond, and the runs end at nodeLossEndSecond.
	nodeLossSecond    = 30
	nodeLossEndSecond = 60
	// minNodeLossRatio allows for the noise of a thousand viewers.
	minNodeLossRatio = 0.85
)

// checkNodeLoss runs the worlds of some seeds twice more, in an hourly window and without their faults and events. The loss of one
// node must cost little of the mean bitrate of any 10 s.
func (p *Plan) checkNodeLoss(verdict *checker.Result) {
	g := newGenerator(p.Seed, nodeLossStream)
	if !g.drawChance(nodeLossProbability) || p.Scenario.Policy.Name != "mpc" {
		return
	}
	var lost *cluster.Process
	var reports []*report.Report
	for _, killsNode := range []bool{false, true} {
		world := *p.Scenario
		world.Events = nil
		// The pacer's forecast of a small, changing audience would differ more between the runs than the limit allows.
		world.Audience = scenario.Default().Audience
		world.Audience.PeakViewers = 1000
		world.Duration = nodeLossEndSecond * time.Second
		world.Budget.Window = time.Hour
		simulation, err := engine.New(&world, engine.Options{})
		var finished *report.Report
		if err == nil {
			if c := simulation.Cluster; killsNode {
				lost = selectOne(g, c.ListProcesses(selectOne(g, config.Roles...))...)
				c.ScheduleFault(nodeLossSecond*clock.Second, 0, lost.Kill)
			}
			finished, err = simulation.Finish()
		}
		if err != nil {
			verdict.AddViolation(Crash, "%v", err)
			return
		}
		reports = append(reports, finished)
	}
	for from := nodeLossSecond; from+10 <= nodeLossEndSecond; from++ {
		if ratio := sumBitrates(reports[1], from) / sumBitrates(reports[0], from); ratio < minNodeLossRatio {
			verdict.AddViolation(oracle.Liveness, "with no fault but the loss of %s at %d s, the bitrate of the 10 s from %d s falls to %.2f", lost, nodeLossSecond, from, ratio)
			return
		}
	}
}

func sumBitrates(result *report.Report, from int) (kbps float64) {
	for _, point := range result.Series[from : from+10] {
		kbps += point.MeanBitrateKbps
	}
	return kbps
}
