// Package bound computes an upper bound on the QoE of a scenario from the plant's hidden state. It is a development
// tool, and needs the LP solver clp.
//
// The linear program assigns every class of viewers (cohort x access speed), in every interval, to paths and ceilings
// within the PoPs' capacities and the cap, with perfect knowledge and free, instant moves. It is a fluid model: a
// viewer downloads what it plays, and its estimate reflects the path that it is on. The program has millions of
// variables, so it is solved by Dantzig-Wolfe decomposition. The result is the Lagrangian dual value, which is an
// upper bound at any prices and so does not rely on the solver's accuracy.
//
// The model has no stalls while a lowest rung fits. It uses expected values, so a run's sample of viewers can differ
// from it by about 0.002 at 100,000 viewers.
package bound

import (
	"context"
	"errors"
	"math"
	"os"
	"slices"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

const (
	// gapTolerance is the difference in QoE between the dual and the primal value at which the solver stops.
	gapTolerance      = 0.0005
	maxIterationCount = 200
	// maxIdleCount is the number of solutions after which an unused column is dropped.
	maxIdleCount = 6
)

// Result is the output of Compute.
type Result struct {
	// QoE bounds every policy, including one that saves the whole bill of the warm-up for the scored time.
	QoE float64 `json:"qoe"`
	// PacedQoE is the scored QoE of the best plan that values the warm-up like any other time. It is the target for
	// a policy that does not know of the warm-up, but no strict bound.
	PacedQoE float64 `json:"paced_qoe"`
	// CapPrices holds, for each budget window, the QoE of the whole run that 1% more of its cap gains in the paced program.
	// It is 0 where the cap does not bind.
	CapPrices []float64 `json:"cap_prices"`
	// Gap is the larger difference between the dual and the primal value of the two programs.
	Gap float64 `json:"gap"`

	paced *solver
}

// Compute returns the bound of the valid scenario s, for its seed.
func Compute(ctx context.Context, s *scenario.Scenario) (*Result, error) {
	if s.Conditions != nil {
		return nil, errors.New("the bound models the ideal world only; the scenario must have no conditions")
	}
	directory, err := os.MkdirTemp("", "steer-bound-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	whole := newModel(plant.NewWorld(s, topology.New(s.BuildDeployment(time.Time{}))))
	scored := *whole
	scored.blocks = slices.DeleteFunc(slices.Clone(whole.blocks), func(b *block) bool { return b.isWarmup })
	strict := newSolver(&scored, directory)
	paced := newSolver(whole, directory)
	if strict.viewerSeconds == 0 {
		return nil, errors.New("the scenario has no viewers after the warm-up")
	}
	for _, program := range []*solver{strict, paced} {
		if err := program.solve(ctx); err != nil {
			return nil, err
		}
	}
	var capPrices []float64
	for _, row := range paced.windowRows {
		capPrices = append(capPrices, paced.bestPrices[row]/paced.viewerSeconds/100)
	}
	return &Result{
		CapPrices: capPrices,
		QoE:       strict.dualQoE, PacedQoE: paced.scoredQoESeconds / strict.viewerSeconds,
		Gap: max(strict.dualQoE-strict.primalQoE, paced.dualQoE-paced.primalQoE), paced: paced,
	}, nil
}

// solver holds the state of the column generation.
type solver struct {
	*model
	directory     string
	viewerSeconds float64
	// columns is parallel to model.blocks. The first column of a block stalls everybody, which is always feasible.
	columns [][]*column
	// dualQoE is the lowest bound so far, found at bestPrices.
	dualQoE    float64
	bestPrices []float64
	// primalQoE and scoredQoESeconds describe the latest master solution.
	primalQoE, scoredQoESeconds float64
}

func newSolver(m *model, directory string) *solver {
	s := &solver{model: m, directory: directory, dualQoE: math.Inf(1)}
	for _, b := range m.blocks {
		s.viewerSeconds += b.sumViewerSeconds()
		stalled := &column{qoeSeconds: stallOption.utility * b.sumViewerSeconds(), kilobits: make([]float64, len(b.routes))}
		s.columns = append(s.columns, []*column{stalled})
	}
	return s
}

func (s *solver) solve(ctx context.Context) error {
	// The utility is logarithmic, so the price of the whole cap is of the order of one unit of QoE.
	for _, capPrice := range []float64{0, 0.5, 1, 2, 8} {
		prices := make([]float64, s.rowCount)
		for _, row := range s.windowRows {
			prices[row] = capPrice * s.viewerSeconds / float64(len(s.windowRows))
		}
		s.addColumns(prices)
	}
	for range maxIterationCount {
		solution, err := s.solveMaster(ctx)
		if err != nil {
			return err
		}
		s.takeSolution(solution)
		if s.dualQoE-s.primalQoE < gapTolerance {
			break
		}
		// The master's prices oscillate, so most columns come from points between them and the best prices.
		for _, stepSize := range []float64{1, 0.3, 0.1} {
			prices := slices.Clone(s.bestPrices)
			for row := range prices {
				prices[row] += stepSize * (solution.prices[row] - prices[row])
			}
			s.addColumns(prices)
		}
	}
	return nil
}

// addColumns adds each block's best column at prices, and updates the bound.
func (s *solver) addColumns(prices []float64) {
	dualValue := 0.0
	for _, price := range prices {
		dualValue += price
	}
	for index, b := range s.blocks {
		best, surplus := s.findBestColumn(b, prices)
		dualValue += surplus
		if !slices.ContainsFunc(s.columns[index], func(c *column) bool { return slices.Equal(c.kilobits, best.kilobits) }) {
			s.columns[index] = append(s.columns[index], best)
		}
	}
	if qoe := dualValue / s.viewerSeconds; qoe < s.dualQoE {
		s.dualQoE = qoe
		s.bestPrices = prices
	}
}

// takeSolution evaluates solution, and drops the columns that have long been unused.
func (s *solver) takeSolution(solution *masterSolution) {
	s.primalQoE = 0
	s.scoredQoESeconds = 0
	for index, columns := range s.columns {
		for ordinal, c := range columns {
			weight := solution.weights[index][ordinal]
			s.primalQoE += weight * c.qoeSeconds / s.viewerSeconds
			if !s.blocks[index].isWarmup {
				s.scoredQoESeconds += weight * c.qoeSeconds
			}
			c.idleCount++
			if weight > 0 || ordinal == 0 {
				c.idleCount = 0
			}
		}
		s.columns[index] = slices.DeleteFunc(columns, func(c *column) bool { return c.idleCount > maxIdleCount })
	}
}
