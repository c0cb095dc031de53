package fuzz

import (
	"slices"

	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/sim/oracle"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// A period of lockoutSeconds is checked if no fault or incident overlaps it or the settlingTime before it.
	lockoutSeconds = 120
	settlingTime   = 2 * clock.Minute
	// maxLockoutStallRatio is far above the stalls that a last mile causes.
	maxLockoutStallRatio = 0.05
	// maxLockoutSpendRate is the window's mean spend rate, relative to the cap's, below which money is not short.
	maxLockoutSpendRate = 0.85
)

type interval struct{ from, until clock.Millis }

// findLockout returns the first second of an undisturbed period in which viewers stall or wait to join while money is left.
// It uses only the players' and the PoPs' figures, so no account of the ledger can excuse the wait.
func findLockout(series []report.Sample, windowSeconds int, disturbances []interval) (fromSecond int, stallRatio float64, isFound bool) {
	for from := 0; from+lockoutSeconds <= len(series); from += 10 {
		until := from + lockoutSeconds
		if slices.ContainsFunc(disturbances, func(d interval) bool {
			return d.from < clock.Millis(until)*clock.Second && d.until+settlingTime > clock.Millis(from)*clock.Second
		}) {
			continue
		}
		stallRatio = 0
		for _, sample := range series[from:until] {
			stallRatio += sample.StallRatio / lockoutSeconds
		}
		elapsedShare := float64((until-1)%windowSeconds+1) / float64(windowSeconds)
		if stallRatio > maxLockoutStallRatio && series[until-1].SpendRatio < maxLockoutSpendRate*elapsedShare {
			return from, stallRatio, true
		}
	}
	return 0, 0, false
}

func (r *run) checkLockout(finished *report.Report, verdict *checker.Result) {
	s := r.simulation.Scenario
	disturbances := slices.Clone(r.faultIntervals)
	for _, event := range s.Events {
		if event.Type != scenario.EventPause {
			disturbances = append(disturbances, interval{clock.FromDuration(event.At), clock.FromDuration(event.At + event.For)})
		}
	}
	for _, fault := range r.plan.Faults {
		// A restored ledger may have to count the rest of the window's cap as spent.
		if fault.name == restoreFromBackup {
			disturbances = append(disturbances, interval{fault.At, clock.FromDuration(s.Duration)})
		}
	}
	if from, stallRatio, isFound := findLockout(finished.Series, int(s.Budget.Window.Seconds()), disturbances); isFound {
		verdict.AddViolation(oracle.Liveness, "in the %d s from %d s, with no fault and with money left, %.1f%% of the viewers stall or wait to join",
			lockoutSeconds, from, 100*stallRatio)
	}
}
