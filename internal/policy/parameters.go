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

// Parameters holds the constants of one policy. The fields of the other policies are 0.
type Parameters struct {
	Name string

	Planning
	Market
	Contingency
	Rival
}

// Planning are the constants of the predictive planner.
type Planning struct {
	// HorizonSeconds is how far the planner predicts.
	HorizonSeconds float64
	// MoveCost is the QoE, in viewer-seconds, that one move must repay within the horizon.
	MoveCost float64
	// MoveGain is the departure rate per second for each unit of QoE that a move gains.
	MoveGain float64
	// Temperature is the score difference that divides a path's weight by e.
	Temperature float64
	// PressurePrice is the relative price increase of a PoP whose demand equals its usable capacity.
	PressurePrice float64
	// RemoteCost and PremiumCost are the QoE that a path in another region, or of the premium tier, must gain. They
	// keep estimation noise from scattering viewers over paths that are equal within it.
	RemoteCost, PremiumCost float64
	// ErrorCost is the QoE lost by a viewer whose report has an error.
	ErrorCost float64
	// SuspensionSeconds is how long an ISP avoids a path after its peering was found impaired.
	SuspensionSeconds float64
	// AdmissionMargin is the headroom that is made for each stranded viewer. 0 makes none.
	AdmissionMargin float64
	// ExposurePrice is the relative price increase of a full PoP in a region without a standby PoP.
	ExposurePrice float64
	// StandbyShare is the share of the exposed viewers up to which a fallback PoP stays in standby. 0 disables it.
	StandbyShare float64
	// StandbyPressure is the demand, as a share of the usable capacity of a region's other PoPs, up to which standard
	// PoPs stay in standby in a region without an expensive PoP. 0 disables it.
	StandbyPressure float64
}

// Market are the constants of a PoP's capacity market.
type Market struct {
	// MaxUtilization is the planned load of a large PoP as a share of its capacity.
	MaxUtilization float64
	// BurstMargin is the margin below MaxUtilization at 1 Gbit/s. It falls with the square root of the capacity.
	BurstMargin float64
	// DrainUtilization is the planned load of a congested PoP.
	DrainUtilization float64
	// CongestedGoodput is the share of its capacity that a congested PoP delivers. 0 disables capacity estimation.
	CongestedGoodput float64
	// ProbeSeconds is the time in which the capacity limit of a distrusted PoP grows by the first 10%.
	ProbeSeconds float64
	// ArrivalGain is the share of its viewers that a full PoP takes per second by planned moves.
	ArrivalGain float64
}

// Contingency are the constants of an edge's reaction to one report.
type Contingency struct {
	// RescueMargin is the buffer, in segments, below which a predicted download counts as a stall.
	RescueMargin float64
	// RescueLead is the buffer, in segments beyond a report interval, above which a rescue from a healthy PoP waits
	// for the next report. A negative value disables rescues on predicted stalls.
	RescueLead float64
	// BufferSpend is the time that a session's next download may take, in segments, if its buffer is full.
	BufferSpend float64
	// JoinKilobits is the largest size of a session's first segments. The rivals have it too.
	JoinKilobits float64
	// FastRatio is the download rate, as a multiple of a PoP's mean bitrate, that shows an uncongested PoP.
	FastRatio float64
	// UpgradeGain is the QoE that a slow session must gain by a move to its ISP's fastest provider.
	UpgradeGain float64
}

// Rival are the constants of the reactive and bandit policies.
type Rival struct {
	// FailoverErrors is the number of recent errors after which a session changes path.
	FailoverErrors float64
	// PremiumExponent divides the ceiling of a path by its relative price to this power.
	PremiumExponent float64
	// DepartureRate is the share of viewers per second that leave a path that the policy rejects.
	DepartureRate float64

	// HighUtilization stops arrivals until the load is below both, and the load above LowUtilization is then detoured.
	HighUtilization, LowUtilization float64
	// DetourGain is the share of a PoP's excess load that is moved per second.
	DetourGain float64
	// ErrorThreshold is the share of viewers with an error or a stall that takes a path out of use.
	ErrorThreshold float64
	// SlowRatio is the throughput, relative to the ISP's best path, that takes a path out of use.
	SlowRatio float64
	// HoldSeconds is how long the path then stays out of use.
	HoldSeconds float64
	// ReturnRate is the share of detoured viewers per second that return to a preferred PoP with spare capacity.
	ReturnRate float64

	// Discount is the weight of a reward after one second.
	Discount float64
	// Exploration scales the confidence bonus.
	Exploration float64
	// PriorViewers is the weight, in viewers, of the shard's mean reward in a cohort's estimate.
	PriorViewers float64
	// ThroughputReward and CostPenalty weigh log throughput and relative price in the reward.
	ThroughputReward, CostPenalty float64
	// SwitchGap is the reward difference at which viewers start to leave a path.
	SwitchGap float64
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
		if index < 0 {
			return nil, fmt.Errorf("policy %s has no parameter %q", configured.Name, name)
		}
		definition, value := definitions[index], configured.Parameters[name]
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
