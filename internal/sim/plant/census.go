package plant

import (
	"math"

	"kiwara.example/steer/internal/sim/report"
	"kiwara.example/steer/internal/topology"
)

// census counts a partition's viewers by state, and sums the counts over the steps of the current second.
type census struct {
	ladder        topology.Ladder
	playingByRung []int64
	stalledCount  int64
	// currentByISP holds the present counts of each major ISP, as the exposure of one step.
	currentByISP []report.Exposure

	stepsByRung   []int64
	exposureByISP []report.Exposure
	playback      report.Playback
}

func newCensus(ladder topology.Ladder, majorISPCount int) census {
	return census{
		ladder: ladder, playingByRung: make([]int64, len(ladder)), stepsByRung: make([]int64, len(ladder)),
		currentByISP: make([]report.Exposure, majorISPCount), exposureByISP: make([]report.Exposure, majorISPCount),
	}
}

// count adds delta to the counts of v's state.
func (c *census) count(v *viewer, delta int64) {
	exposure := report.Exposure{ViewerSteps: delta}
	switch v.state {
	case statePlaying:
		c.playingByRung[v.rung] += delta
	case stateStalled:
		c.stalledCount += delta
		exposure.StalledSteps = delta
	default:
		return
	}
	if int(v.isp) < len(c.currentByISP) {
		c.currentByISP[v.isp].Add(exposure)
	}
}

func (c *census) countStep() {
	for rung, count := range c.playingByRung {
		c.stepsByRung[rung] += count
	}
	c.playback.Exposure.Add(report.Exposure{ViewerSteps: c.stalledCount, StalledSteps: c.stalledCount})
	for isp, exposure := range c.currentByISP {
		c.exposureByISP[isp].Add(exposure)
	}
}

// flushSecond moves the sums of the second that has ended to tally.
func (c *census) flushSecond(tally *report.Tally, region topology.RegionID, second int) {
	for rung, steps := range c.stepsByRung {
		c.playback.ViewerSteps += steps
		c.playback.KbpsSteps += steps * int64(c.ladder[rung])
		c.playback.UtilitySteps += float64(steps) * math.Log(float64(c.ladder[rung])/float64(c.ladder[0]))
	}
	tally.AddPlayback(int(region), second, c.playback, c.exposureByISP)
	c.playback = report.Playback{}
	clear(c.stepsByRung)
	clear(c.exposureByISP)
}
