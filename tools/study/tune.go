package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"kiwara.example/steer/internal/policy"
)

const (
	// stallWeight is the QoE that the objective charges for multiplying the stall ratio by e. It keeps a policy from
	// being tuned for bitrate alone.
	stallWeight = 0.02
	// stallFloor is the stall ratio below which the objective gains little.
	stallFloor = 1e-5
	// stepDecay shrinks the search step in each generation.
	stepDecay = 0.85
)

type tuneCommand struct {
	workload    `embed:""`
	Start       []variant `required:"" help:"Variants of one policy. The search starts from their mean, which combines independent searches."`
	Generations int       `default:"6"`
	Population  int       `default:"12" help:"Candidates per generation; the first is the current mean."`
	Step        float64   `default:"0.2" help:"The first standard deviation, as a share of each parameter's range."`
	Seed        uint64    `default:"1000" help:"Seeds the search. Generation g runs the plant with seed + g."`
}

type candidate struct {
	// position has a coordinate in [0, 1] for each parameter.
	position  []float64
	objective float64
}

// Run is an evolution strategy with weighted recombination of the best third. It prints each generation's mean.
func (c *tuneCommand) Run(ctx context.Context) error {
	name := c.Start[0].name
	definitions := append(policy.ListDefinitions(name), policy.Definition{Name: periodParameter, Default: 1, Min: 0.5, Max: 4})
	mean := make([]float64, len(definitions))
	for _, start := range c.Start {
		if start.name != name {
			return fmt.Errorf("--start mixes the policies %s and %s", name, start.name)
		}
		for index, definition := range definitions {
			value, isSet := start.parameters[definition.Name]
			if !isSet {
				value = definition.Default
			}
			mean[index] += encodeValue(definition, value) / float64(len(c.Start))
		}
	}
	fmt.Println("start", decodeVariant(name, definitions, mean))
	random, step := rand.New(rand.NewPCG(c.Seed, 0)), c.Step
	for generation := range c.Generations {
		candidates := drawCandidates(random, mean, step, c.Population)
		if err := c.evaluate(ctx, definitions, candidates, c.Seed+uint64(generation)); err != nil {
			return err
		}
		meanObjective := candidates[0].objective
		slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.objective, a.objective) })
		mean, step = recombine(candidates[:max(len(candidates)/3, 1)]), step*stepDecay
		fmt.Printf("generation %d: previous mean %.4f, best %.4f, new mean %s\n", generation, meanObjective, candidates[0].objective,
			decodeVariant(name, definitions, mean))
	}
	return nil
}

// drawCandidates returns mean, followed by mirrored pairs around it.
func drawCandidates(random *rand.Rand, mean []float64, step float64, count int) []candidate {
	candidates, offsets := []candidate{{position: mean}}, make([]float64, len(mean))
	for len(candidates) < count {
		position := make([]float64, len(mean))
		for index := range position {
			if offsets[index] = -offsets[index]; len(candidates)%2 == 1 {
				offsets[index] = step * random.NormFloat64()
			}
			position[index] = min(max(mean[index]+offsets[index], 0), 1)
		}
		candidates = append(candidates, candidate{position: position})
	}
	return candidates
}

// evaluate sets each candidate's objective to its mean over the scenarios. A broken promise disqualifies it.
func (c *tuneCommand) evaluate(ctx context.Context, definitions []policy.Definition, candidates []candidate, seed uint64) error {
	scenarios, err := c.loadScenarios(seed)
	if err != nil {
		return err
	}
	var jobs []job
	for _, current := range candidates {
		for _, s := range scenarios {
			jobs = append(jobs, job{scenario: *s, variant: decodeVariant(c.Start[0].name, definitions, current.position)})
		}
	}
	return c.runJobs(ctx, jobs, func(index int, r result) error {
		if err := r.Violations.Err(); err != nil {
			fmt.Printf("%s, %s, seed %d: %v\n", r.Scenario, r.Variant, r.Seed, err)
			candidates[index/len(scenarios)].objective = math.Inf(-1)
		}
		candidates[index/len(scenarios)].objective += (r.QoE - stallWeight*math.Log1p(r.StallRatio/stallFloor)) / float64(len(scenarios))
		return nil
	})
}

func recombine(ranked []candidate) []float64 {
	mean, totalWeight := make([]float64, len(ranked[0].position)), 0.0
	for rank, current := range ranked {
		weight := math.Log((float64(len(ranked)) + 0.5) / float64(rank+1))
		totalWeight += weight
		for index, coordinate := range current.position {
			mean[index] += (coordinate - mean[index]) * weight / totalWeight
		}
	}
	return mean
}

// encodeValue maps a parameter's range to [0, 1], logarithmically if the range is positive.
func encodeValue(definition policy.Definition, value float64) float64 {
	if definition.Min > 0 {
		return math.Log(value/definition.Min) / math.Log(definition.Max/definition.Min)
	}
	return (value - definition.Min) / (definition.Max - definition.Min)
}

// decodeVariant inverts encodeValue, and rounds to three significant digits.
func decodeVariant(name string, definitions []policy.Definition, position []float64) variant {
	decoded := variant{name, map[string]float64{}}
	for index, definition := range definitions {
		value := definition.Min + position[index]*(definition.Max-definition.Min)
		if definition.Min > 0 {
			value = definition.Min * math.Pow(definition.Max/definition.Min, position[index])
		}
		rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', 3, 64), 64)
		decoded.parameters[definition.Name] = min(max(rounded, definition.Min), definition.Max)
	}
	return decoded
}
