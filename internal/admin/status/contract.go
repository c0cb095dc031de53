package status

import (
	"slices"
	"time"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
)

// Contract is the progress of a provider's commitment and minimum share in its billing month.
type Contract struct {
	Provider     string    `json:"provider"`
	MonthStart   time.Time `json:"month_start"`
	MonthGB      float64   `json:"month_gb" doc:"What the meters and logs show so far."`
	CommitmentGB float64   `json:"commitment_gb,omitempty"`
	MonthShare   float64   `json:"month_share" doc:"The provider's part of all providers' bytes."`
	CurrentShare float64   `json:"current_share" doc:"Its part of the present bitrate of the viewers that report."`
	MinShare     float64   `json:"min_share,omitempty"`
	YieldsTo     string    `json:"yields_to,omitempty" enum:"health,override,cap,headroom" doc:"Present while both shares stay below min_share. headroom includes the capacity and max_rate_kbps."`
}

// buildContracts needs the budget, the findings and the PoPs of cluster.
func (s *Snapshot) buildContracts(cluster *Cluster) (contracts []Contract) {
	providers := s.Settings.Topology.Deployment.Providers
	for _, reported := range s.Statuses[topology.NodeID(cluster.Budget.Leader)].GetLedger().GetContracts() {
		if int(reported.Provider) >= len(providers) {
			continue
		}
		provider := &providers[reported.Provider]
		contract := Contract{
			Provider: provider.Name, MonthGB: float64(reported.ByteCount) / 1e9, CommitmentGB: provider.Contract.Commitment.GB,
			MonthShare: numeric.DivideOrZero(reported.ByteCount, reported.TotalByteCount), CurrentShare: reported.CurrentShare, MinShare: provider.Contract.MinShare,
		}
		contract.MonthStart, _ = provider.Contract.FindBillingMonth(s.Now.Time())
		if reported.IsYielding {
			contract.YieldsTo = s.findYieldCause(cluster, provider.Name)
		}
		contracts = append(contracts, contract)
	}
	return contracts
}

// findYieldCause returns Contract.YieldsTo.
func (s *Snapshot) findYieldCause(cluster *Cluster, provider string) string {
	t := s.Settings.Topology
	var isUnhealthy, isExcluded, isUnaffordable bool
	for id, pop := range cluster.Pops {
		if pop.Provider != provider || pop.isRetired {
			continue
		}
		isUnhealthy = isUnhealthy || pop.IsFailing || pop.Health != PopHealthy
		for _, override := range s.Settings.Overrides {
			isExcluded = isExcluded || override.IsActive(s.Now) && override.ExcludesPop(topology.PopID(id))
		}
		priceRatio := numeric.DivideOrZero(t.Pops[id].Price, t.LowestPrice)
		isCostlier := priceRatio > 1 || slices.ContainsFunc(t.Pops, func(other topology.Pop) bool { return other.RequestPrice < t.Pops[id].RequestPrice })
		isUnaffordable = isUnaffordable || isCostlier && cluster.Budget.TargetKbps < priceRatio*float64(t.TopKbps)
	}
	hasBadLink := slices.ContainsFunc(cluster.Findings, func(f Finding) bool { return f.Kind == kindPeering && f.Subject == provider && f.ResolvedAt.IsZero() })
	switch {
	case isExcluded:
		return "override"
	case isUnhealthy || hasBadLink:
		return "health"
	case isUnaffordable:
		return "cap"
	default:
		return "headroom"
	}
}
