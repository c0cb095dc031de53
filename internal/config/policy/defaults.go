package policy

import "slices"

// define returns the name, default and range of each parameter of the policy p.Name, or nil if there is no such policy.
func (p *Parameters) define() []Definition {
	var definitions []Definition
	switch p.Name {
	case MPC:
		definitions = slices.Concat(p.defineShared(), p.definePrediction())
	case Reactive:
		definitions = slices.Concat(p.defineShared(), p.defineFeedback())
	case Bandit:
		definitions = slices.Concat(p.defineShared(), p.defineFeedback(), p.defineRewards())
	}
	for index := range definitions {
		if value, isTuned := baselineDefaults[p.Name][definitions[index].Name]; isTuned {
			definitions[index].Default = value
		}
	}
	return definitions
}

// defineShared returns the parameters of all policies, with the defaults of MPC.
func (p *Parameters) defineShared() []Definition {
	return []Definition{
		{"delay_quantile", 0.765, 0.4, 0.85, &p.DelayQuantile},
		{"delay_offset", 0.978, 0.2, 3, &p.DelayOffset},
		{"capacity_prior", 1.03, 0.6, 1.3, &p.CapacityPrior},
		{"capacity_reversion", 0.00878, 0.001, 0.05, &p.CapacityReversion},
		{"capacity_drift", 0.0157, 0, 0.1, &p.CapacityDrift},
		{"capacity_noise", 0.213, 0.05, 0.8, &p.CapacityNoise},
		{"capacity_rise", 0.286, 0.05, 1, &p.CapacityRise},
		{"capacity_limit", 1.05, 0.8, 2, &p.CapacityLimit},
		{"usual_rate_rise", 0.0648, 0.02, 0.4, &p.UsualRateRise},
		{"usual_rate_fall", 0.0197, 0.003, 0.1, &p.UsualRateFall},
		{"throughput_gain", 0.45, 0.25, 1, &p.ThroughputGain},
		{"module_download_segments", 2.3, 0.6, 4, &p.ModuleDownloadSegments},
		{"other_download_segments", 1.3, 0.5, 4, &p.OtherDownloadSegments},
		{"buffer_curvature", 0.384, 0, 1, &p.BufferCurvature},
		{"module_usual_share", 0.732, 0.4, 2, &p.ModuleUsualShare},
		{"other_usual_share", 0.59, 0.4, 2, &p.OtherUsualShare},
		{"gated_ratio", 0.865, 0.5, 1.1, &p.GatedRatio},
		{"fixed_ratio", 0.6, 0.4, 1.2, &p.FixedRatio},
		{"manifest_ratio", 0.5, 0.3, 1.5, &p.ManifestRatio},
		{"hysteresis", 0.102, 0, 0.3, &p.Hysteresis},
		{"alert_ratio", 0.713, 0, 0.97, &p.AlertRatio},
		{"unreachable_intervals", 1.33, 1.1, 10, &p.UnreachableIntervals},
		{"min_move_gain", 0.0577, 0, 1, &p.MinMoveGain},
		{"move_rate", 0.335, 0.005, 1, &p.MoveRate},
		{"temperature", 0.0612, 0.01, 1, &p.Temperature},
		{"remote_cost", 0.234, 0, 0.6, &p.RemoteCost},
		{"premium_cost", 0.0315, 0, 0.5, &p.PremiumCost},
		{"ungated_cost", 0.348, 0, 1.5, &p.UngatedCost},
		{"speed_weight", 2.09, 0.1, 5, &p.SpeedWeight},
		{"token_reserve", 0.559, 0, 0.95, &p.TokenReserve},
		{"admission_gain", 3.87, 0, 20, &p.AdmissionGain},
		{"impaired_cost", 2.17, 0, 4, &p.ImpairedCost},
		{"suspension_seconds", 14.8, 0, 120, &p.SuspensionSeconds},
		{"cut_utilization", 0.831, 0.5, 3, &p.CutUtilization},
	}
}

// definePrediction returns the parameters of MPC alone.
func (p *Parameters) definePrediction() []Definition {
	return []Definition{
		{"horizon_seconds", 15.4, 1, 60, &p.HorizonSeconds},
		{"module_stall_cost", 0.346, 0.01, 3, &p.ModuleStallCost},
		{"other_stall_cost", 1.06, 0.05, 15, &p.OtherStallCost},
		{"stall_exponent", 1.96, 1, 6, &p.StallExponent},
		{"switch_cost", 0.783, 0, 6, &p.SwitchCost},
		{"size_spread", 0.6, 0, 2.5, &p.SizeSpread},
		{"recourse_gain", 1.23, 0, 2, &p.RecourseGain},
		{"failover_weight", 0.489, 0, 2, &p.FailoverWeight},
		{"loss_cost", 0.295, 0, 1.5, &p.LossCost},
		{"loss_onset", 0.46, 0.1, 0.95, &p.LossOnset},
	}
}

// defineFeedback returns the parameters of both baseline policies, with the defaults of Reactive.
func (p *Parameters) defineFeedback() []Definition {
	return []Definition{
		{"target_utilization", 0.86, 0.4, 2, &p.TargetUtilization},
		{"size_exponent", 0.65, 0, 1.5, &p.SizeExponent},
		{"deficit_gain", 0.145, 0, 2, &p.DeficitGain},
		{"rise_rate", 0.119, 0.005, 1, &p.RiseRate},
		{"delay_cost", 0.249, 0, 2, &p.DelayCost},
	}
}

// defineRewards returns the parameters of Bandit alone.
func (p *Parameters) defineRewards() []Definition {
	return []Definition{
		{"discount", 0.453, 0.1, 1, &p.Discount},
		{"exploration", 0.0108, 0, 1, &p.Exploration},
		{"prior_viewers", 51.8, 1, 500, &p.PriorViewers},
		{"throughput_reward", 0.285, 0, 1, &p.ThroughputReward},
		{"buffer_reward", 0.557, 0, 3, &p.BufferReward},
		{"error_cost", 7.76, 0, 30, &p.ErrorCost},
	}
}

// baselineDefaults holds the tuned values in which a baseline policy differs from the definitions.
var baselineDefaults = map[string]map[string]float64{
	Reactive: {
		"admission_gain": 8, "alert_ratio": 0.703, "buffer_curvature": 0.243, "capacity_drift": 0.0201,
		"capacity_limit": 1.17, "capacity_noise": 0.231, "capacity_prior": 1.04, "capacity_reversion": 0.011,
		"capacity_rise": 0.249, "cut_utilization": 1.08, "delay_offset": 0.723, "delay_quantile": 0.763,
		"fixed_ratio": 0.52, "gated_ratio": 0.821, "hysteresis": 0.16, "impaired_cost": 1.64,
		"min_move_gain": 0.0812, "module_usual_share": 0.8, "move_rate": 0.206,
		"other_usual_share": 0.66, "premium_cost": 0.0481,
		"remote_cost": 0.164, "speed_weight": 1.61, "suspension_seconds": 15, "temperature": 0.0497,
		"throughput_gain": 0.5, "token_reserve": 0.8, "ungated_cost": 0.7, "unreachable_intervals": 1.44,
		"usual_rate_fall": 0.0195, "usual_rate_rise": 0.0582,
	},
	Bandit: {
		"admission_gain": 3.25, "alert_ratio": 0.661, "buffer_curvature": 0.287, "capacity_drift": 0.0233,
		"capacity_limit": 1.18, "capacity_noise": 0.198, "capacity_prior": 1.01, "capacity_reversion": 0.00888,
		"capacity_rise": 0.211, "cut_utilization": 0.821, "deficit_gain": 0.12, "delay_cost": 0.257,
		"delay_offset": 0.734, "delay_quantile": 0.726, "fixed_ratio": 0.55, "gated_ratio": 0.846,
		"hysteresis": 0.17, "impaired_cost": 1.93, "min_move_gain": 0.264,
		"module_download_segments": 2.95, "module_usual_share": 0.807, "move_rate": 0.0435,
		"other_usual_share": 0.636, "premium_cost": 0.0199, "remote_cost": 0.198,
		"rise_rate": 0.0967, "size_exponent": 0.7, "speed_weight": 0.979, "suspension_seconds": 17,
		"target_utilization": 0.96, "temperature": 0.169, "throughput_gain": 0.47, "token_reserve": 0.486,
		"ungated_cost": 0.403, "unreachable_intervals": 1.35, "usual_rate_fall": 0.039, "usual_rate_rise": 0.0581,
	},
}

// retiredNames are the parameters of earlier releases. Stored settings may still set them, so they are ignored.
var retiredNames = []string{
	"admission_margin", "arrival_gain", "buffer_spend", "burst_margin", "congested_goodput", "cost_penalty",
	"departure_rate", "detour_gain", "drain_utilization", "error_cost", "error_threshold", "exposure_price",
	"failover_errors", "fast_ratio", "high_utilization", "hold_seconds", "join_kilobits", "low_utilization",
	"max_utilization", "move_cost", "move_gain", "premium_exponent", "pressure_price", "probe_seconds",
	"rescue_lead", "rescue_margin", "return_rate", "slow_ratio", "standby_pressure", "standby_share",
	"switch_gap", "upgrade_gain",
}
