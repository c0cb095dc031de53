// Package policy names the steering policies and their tuned constants, which the planner, the capacity markets and
// the dispatchers share.
package policy

import (
	"fmt"
	"maps"
	"slices"

	"kiwara.example/steer/internal/config"
)

// The policies that run behind the guards.
const (
	MPC      = "mpc"
	Reactive = "reactive"
	Bandit   = "bandit"
)

// Parameters holds the constants of one policy. The fields of the other policies are 0. A cost is in QoE per second.
type Parameters struct {
	Name string

	Estimation
	Ceilings
	Moves
	Prediction
	Feedback
	Rewards
}

// Estimation are the constants of a PoP's capacity filter. All policies have them.
type Estimation struct {
	// DelayQuantile is the quantile of the downloads' queueing delays that stands for a PoP.
	DelayQuantile float64
	// DelayOffset shapes the queueing model. A higher value starts queueing at a higher utilization.
	DelayOffset float64
	// CapacityPrior is the ratio of usable to stated capacity without evidence, and CapacityReversion the share of the
	// way back to it that the estimate goes per second.
	CapacityPrior, CapacityReversion float64
	// CapacityDrift and CapacityNoise are the standard deviations of ln(capacity) per second and of its measurement.
	// A drift of 0 turns the filter off.
	CapacityDrift, CapacityNoise float64
	// CapacityRise bounds a measurement's distance above the estimate, in ln(capacity).
	CapacityRise float64
	// CapacityLimit is the highest ratio of usable to stated capacity that a lower load can prove.
	CapacityLimit float64
	// UsualRateRise and UsualRateFall are the gains of a session's usual download rate for a faster and a slower sample.
	UsualRateRise, UsualRateFall float64
	// ThroughputGain is the assumed weight of the last download in the throughput that a standard player reports.
	ThroughputGain float64
}

// Ceilings are the constants from which an edge derives one session's ceiling. All policies have them.
type Ceilings struct {
	// ModuleDownloadSegments and OtherDownloadSegments are the time that the next download may take with a full buffer, for
	// a player that reports its buffer and one that does not. That time falls with the buffer: linearly if BufferCurvature
	// is 0, and quadratically if it is 1.
	ModuleDownloadSegments, OtherDownloadSegments, BufferCurvature float64
	// ModuleUsualShare and OtherUsualShare bound the ceilings of those players, relative to their usual download rate.
	ModuleUsualShare, OtherUsualShare float64
	// GatedRatio and FixedRatio are the target bitrates of the gated and the fixed class, relative to the module class.
	GatedRatio, FixedRatio float64
	// ManifestRatio is the top of a manifest on a congested PoP without a gate, relative to the steady target.
	ManifestRatio float64
	// Hysteresis is the relative change of a target bitrate within which a session keeps its rung.
	Hysteresis float64
	// AlertRatio is the fall of a target bitrate at which an edge pushes new ceilings. 0 pushes none.
	AlertRatio float64
	// UnreachableIntervals is the time without a report, in report intervals, after which a session gets the lowest rung.
	UnreachableIntervals float64
}

// Moves are the constants of path selection. All policies have them.
type Moves struct {
	// MinMoveGain is the lowest gain of a planned move, and MoveRate the moves per session and second for each unit of gain
	// beyond it.
	MinMoveGain, MoveRate float64
	// Temperature is the score difference that divides a path's weight by e.
	Temperature float64
	// RemoteCost, PremiumCost and UngatedCost apply to a PoP in another region, one of the premium tier, and one that
	// cannot hold the session to a new ceiling.
	RemoteCost, PremiumCost, UngatedCost float64
	// SpeedWeight is how strongly a session's download rate limits the bitrate that it expects on a path.
	SpeedWeight float64
	// TokenReserve is the share of a PoP's headroom that moves with a small gain leave for failovers.
	TokenReserve float64
	// AdmissionGain is the QoE that may be cut to make headroom for one viewer who is likely to need some.
	AdmissionGain float64
	// ImpairedCost applies to an impaired link between an ISP and a provider, for SuspensionSeconds after the last
	// evidence. It then fades over the same time.
	ImpairedCost, SuspensionSeconds float64
}

// Prediction are the constants of the policy MPC.
type Prediction struct {
	// HorizonSeconds is how far the planner predicts. A step is one segment long.
	HorizonSeconds float64
	// ModuleStallCost and OtherStallCost are the stall costs of a player whose download uses up half its full buffer.
	// StallExponent is the growth of their logarithm for each further segment.
	ModuleStallCost, OtherStallCost, StallExponent float64
	// SwitchCost is the QoE, in viewer-steps, that a change of the target costs per unit of QoE that it changes.
	SwitchCost float64
	// SizeSpread scales the fitted standard deviation of future segment sizes.
	SizeSpread float64
	// RecourseGain is the assumed elasticity of later targets to the segment size.
	RecourseGain float64
	// FailoverWeight scales the stall risk of players that arrive after a timeout.
	FailoverWeight float64
	// LossCost applies to a module player whose provider's module players would just fill the others' headroom. It starts
	// at LossOnset times that number.
	LossCost, LossOnset float64
}

// Feedback are the constants of the rule that sets target bitrates without prediction.
type Feedback struct {
	// CutUtilization is the load, relative to the estimated capacity, above which an edge lowers a target between two
	// plans. All policies have it.
	CutUtilization float64
	// TargetUtilization is the load at which the baseline policies aim.
	TargetUtilization float64
	// SizeExponent is the elasticity of their planned load to the newest segment size.
	SizeExponent float64
	// DeficitGain lowers TargetUtilization for each segment of buffer that players lack.
	DeficitGain float64
	// RiseRate bounds the growth of ln(target) per second.
	RiseRate float64
	// DelayCost is the cost of a path for each segment of queueing delay.
	DelayCost float64
}

// Rewards are the constants of the policy Bandit.
type Rewards struct {
	// Discount is the weight of a reward after one second.
	Discount float64
	// Exploration scales the confidence bonus.
	Exploration float64
	// PriorViewers is the weight, in viewers, of the shard's mean reward in a cohort's estimate.
	PriorViewers float64
	// ThroughputReward, BufferReward and ErrorCost weigh ln(throughput), the buffer as a share of the full one, and the
	// share of reports with errors.
	ThroughputReward, BufferReward, ErrorCost float64
}

// Definition describes one parameter.
type Definition struct {
	Name              string
	Default, Min, Max float64
	target            *float64
}

// Resolve returns the defaults of the named policy with the configured parameters applied.
func Resolve(configured config.Policy) (*Parameters, error) {
	parameters := &Parameters{Name: configured.Name}
	definitions := parameters.define()
	if definitions == nil {
		return nil, fmt.Errorf("policy %q is not one of %s, %s, %s", configured.Name, MPC, Reactive, Bandit)
	}
	for _, definition := range definitions {
		*definition.target = definition.Default
	}
	for _, name := range slices.Sorted(maps.Keys(configured.Parameters)) {
		index := slices.IndexFunc(definitions, func(d Definition) bool { return d.Name == name })
		if index < 0 && slices.Contains(retiredNames, name) {
			continue
		}
		if index < 0 {
			return nil, fmt.Errorf("policy %s has no parameter %q", configured.Name, name)
		}
		definition := definitions[index]
		value := configured.Parameters[name]
		if !(value >= definition.Min && value <= definition.Max) {
			return nil, fmt.Errorf("policy parameter %s is %g, outside the range %g to %g", name, value, definition.Min, definition.Max)
		}
		*definition.target = value
	}
	return parameters, nil
}

// ResolveOrDefault is Resolve for a role that must keep serving: an invalid policy, which the controllers report,
// gives the defaults of MPC.
func ResolveOrDefault(configured config.Policy) *Parameters {
	parameters, err := Resolve(configured)
	if err != nil {
		return ResolveOrDefault(config.Policy{Name: MPC})
	}
	return parameters
}

// ListDefinitions returns the parameters of the policy with the given name, or nil if there is no such policy.
func ListDefinitions(name string) []Definition { return (&Parameters{Name: name}).define() }
