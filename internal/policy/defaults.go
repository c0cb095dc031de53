package policy

// define returns the name, default and range of each parameter of the policy p.Name.
func (p *Parameters) define() []Definition {
	switch p.Name {
	case MPC:
		return []Definition{
			{"horizon_seconds", 30, 1, 60, &p.HorizonSeconds},
			{"move_cost", 2.6, 0, 10, &p.MoveCost},
			{"move_gain", 0.06, 0.005, 0.2, &p.MoveGain},
			{"temperature", 0.045, 0.01, 0.3, &p.Temperature},
			{"pressure_price", 0.08, 0, 0.5, &p.PressurePrice},
			{"remote_cost", 0.06, 0, 0.3, &p.RemoteCost},
			{"premium_cost", 0.03, 0, 0.5, &p.PremiumCost},
			{"error_cost", 6, 0, 30, &p.ErrorCost},
			{"suspension_seconds", 25, 0, 120, &p.SuspensionSeconds},
			{"admission_margin", 1.5, 0, 5, &p.AdmissionMargin},
			{"exposure_price", 0.5, 0, 2, &p.ExposurePrice},
			{"standby_share", 0.013, 0, 0.05, &p.StandbyShare},
			{"standby_pressure", 0.95, 0, 1.5, &p.StandbyPressure},
			{"max_utilization", 0.945, 0.7, 1, &p.MaxUtilization},
			{"burst_margin", 0.04, 0, 0.2, &p.BurstMargin},
			{"drain_utilization", 0.7, 0.3, 1, &p.DrainUtilization},
			{"congested_goodput", 0.73, 0, 1, &p.CongestedGoodput},
			{"probe_seconds", 18, 5, 90, &p.ProbeSeconds},
			{"arrival_gain", 0.05, 0.002, 0.1, &p.ArrivalGain},
			{"rescue_margin", 0.3, 0, 1.5, &p.RescueMargin},
			{"rescue_lead", 0.85, -1, 3, &p.RescueLead},
			{"buffer_spend", 1.3, 0.4, 30, &p.BufferSpend},
			{"join_kilobits", 800, 400, 30000, &p.JoinKilobits},
			{"fast_ratio", 1.8, 0, 3, &p.FastRatio},
			{"upgrade_gain", 0.1, 0.02, 10, &p.UpgradeGain},
		}
	case Reactive:
		return []Definition{
			{"failover_errors", 1, 1, 3, &p.FailoverErrors},
			{"join_kilobits", 1040, 400, 30000, &p.JoinKilobits},
			{"premium_exponent", 0.887, 0, 2, &p.PremiumExponent},
			{"departure_rate", 0.107, 0.01, 0.6, &p.DepartureRate},
			{"high_utilization", 0.807, 0.7, 1, &p.HighUtilization},
			{"low_utilization", 0.867, 0.6, 0.98, &p.LowUtilization},
			{"detour_gain", 0.0687, 0.01, 1, &p.DetourGain},
			{"error_threshold", 0.146, 0.01, 0.5, &p.ErrorThreshold},
			{"slow_ratio", 0.367, 0.05, 0.8, &p.SlowRatio},
			{"hold_seconds", 3.93, 1, 120, &p.HoldSeconds},
			{"return_rate", 0.0413, 0.001, 0.2, &p.ReturnRate},
		}
	case Bandit:
		return []Definition{
			{"failover_errors", 1, 1, 3, &p.FailoverErrors},
			{"join_kilobits", 2020, 400, 30000, &p.JoinKilobits},
			{"premium_exponent", 1.19, 0, 2, &p.PremiumExponent},
			{"departure_rate", 0.121, 0.002, 0.6, &p.DepartureRate},
			{"temperature", 0.257, 0.01, 1, &p.Temperature},
			{"error_cost", 6.62, 0, 30, &p.ErrorCost},
			{"discount", 0.423, 0.1, 1, &p.Discount},
			{"exploration", 0.106, 0, 1, &p.Exploration},
			{"prior_viewers", 10.8, 1, 500, &p.PriorViewers},
			{"throughput_reward", 0.614, 0, 1, &p.ThroughputReward},
			{"cost_penalty", 0.085, 0, 1, &p.CostPenalty},
			{"switch_gap", 0.172, 0, 2, &p.SwitchGap},
		}
	default:
		return nil
	}
}
