package status

import (
	"fmt"
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
)

// FormatDollars shows cents, and two more digits for an amount below a dollar.
func FormatDollars(dollars float64) string {
	if dollars > 0 && dollars < 1 {
		return fmt.Sprintf("$%.4f", dollars)
	}
	return fmt.Sprintf("$%.2f", dollars)
}

// mayHaveUnreachableLeader reports whether the ledger may have a leader whose status this ledger does not get: one that
// confirms a shard's budget or, if no shard tells, one among a silent majority.
func (d *diagnosis) mayHaveUnreachableLeader() bool {
	if slices.ContainsFunc(d.cluster.Shards, func(shard Shard) bool { return shard.Leader != "" }) {
		return slices.ContainsFunc(d.cluster.Shards, func(shard Shard) bool { return shard.IsBudgetConfirmed })
	}
	ledgers := d.Settings.Topology.ListNodes(config.RoleLedger)
	return 2*sliceutil.CountMatches(ledgers, func(id topology.NodeID) bool { return d.getLiveStatus(id) == nil }) > len(ledgers)
}

// IsLedgerLeaderless reports whether the ledger is known to have no leader.
func (c *Cluster) IsLedgerLeaderless() bool {
	return slices.ContainsFunc(c.Findings, func(f Finding) bool { return f.Kind == kindLedgerLeaderless && f.ResolvedAt.IsZero() })
}

func (d *diagnosis) checkLedger() {
	budget := d.cluster.Budget
	if budget.Leader == "" && !d.mayHaveUnreachableLeader() {
		d.add(Critical, kindLedgerLeaderless, "", "The ledger has no leader: no ceiling rises, and settings cannot change")
	}
	for _, id := range d.Settings.Topology.ListNodes(config.RoleLedger) {
		if reason := d.getLiveStatus(id).GetLedger().GetHaltReason(); reason != "" {
			d.add(Critical, kindHalted, "ledger", "The ledger has halted: %s", reason)
			break
		}
	}
	if budget.IsCapPending {
		d.add(Warning, kindCapPending, "", "The cap of %s is pending: up to %s is spent or committed; the lowest possible cap is %s",
			FormatDollars(budget.CapDollars), FormatDollars(budget.CommittedDollars), FormatDollars(budget.LowestCapDollars))
	}
	d.checkExcessSpend()
	d.checkAffordedBitrate()
	d.checkUncontrolledSpend()
	if freeze := d.cluster.Freeze; freeze.IsFrozen {
		d.add(Warning, kindFrozen, "", "Steering is frozen by %s: %s", freeze.Author, freeze.Reason)
	}
}

func (d *diagnosis) checkExcessSpend() {
	budget := d.cluster.Budget
	ledger := d.getLiveStatus(topology.NodeID(budget.Leader)).GetLedger()
	switch {
	case ledger.GetExcessMicros() > 0:
		d.add(Critical, kindCapExceeded, "", "The cap of this or the previous window was exceeded by %s, by players that escape every limit",
			FormatDollars(money.Micros(ledger.ExcessMicros).Dollars()))
	case ledger.GetUncontrolledMicros() > 0 && budget.ForecastDollars > budget.CapDollars && !budget.IsCapPending:
		d.add(Critical, kindCapExceeded, "", "The cap of %s will be exceeded: players that escape every limit bring the forecast to %s",
			FormatDollars(budget.CapDollars), FormatDollars(budget.ForecastDollars))
	case budget.SpentDollars > budget.CapDollars && !budget.IsCapPending:
		d.add(Critical, kindCapExceeded, "", "The spend counts as %s of a cap of %s, so nobody is admitted in this window; no meter confirms %s of it",
			FormatDollars(budget.SpentDollars), FormatDollars(budget.CapDollars), FormatDollars(budget.EstimatedDollars))
	}
}

func (d *diagnosis) checkAffordedBitrate() {
	t, budget := d.Settings.Topology, d.cluster.Budget
	var deviceKbps float64
	for _, device := range t.Deployment.DeviceClasses {
		deviceKbps = max(deviceKbps, float64(device.MaxKbps))
	}
	topKbps, minShare := min(deviceKbps, float64(t.TopKbps)), lowBitrateShare
	if d.isOpen(kindCapLimitsBitrate, "") {
		minShare = recoveredBitrateShare
	}
	if kbps := max(budget.TargetKbps, float64(t.LowestKbps)); budget.TargetKbps > 0 && kbps < minShare*topKbps && d.cluster.Audience.ViewerCount > 0 {
		d.addWithMagnitude(topKbps-kbps, Notice, kindCapLimitsBitrate, "", "The cap of %s holds the ceilings at %.0f of %.0f kbit/s",
			FormatDollars(budget.CapDollars), kbps, topKbps)
	}
}

func (d *diagnosis) checkUncontrolledSpend() {
	budget := d.cluster.Budget
	dollars := money.Micros(d.getLiveStatus(topology.NodeID(budget.Leader)).GetLedger().GetUncontrolledMicros()).Dollars()
	if share := numeric.DivideOrZero(dollars, budget.CapDollars); share >= highUncontrolledShare {
		d.addWithMagnitude(share, Critical, kindUncontrolledSpend, "",
			"Sessions that take no directive spend at %.0f%% of the cap's rate, and steer cannot lower that", 100*share)
	}
}
