package controller

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

// computeMemberRate returns the mean cost of a member of the groups of key on channel under decision, which may be nil.
func (l *leader) computeMemberRate(key popDevice, channel topology.ChannelID, decision *message.GroupDecision) money.Rate {
	t := l.getTopology()
	var totalRate money.Rate
	for slot := range group.SlotCount {
		kbps := group.ID{Shard: l.shard, Device: key.device, Slot: slot}.SelectKbps(t, channel, decision)
		totalRate += l.controller.model.ComputeManifestRate(channel, key.pop, t.Channels[channel].Ladder.FindRung(kbps))
	}
	return totalRate / group.SlotCount
}

// newCeilingDecision returns a decision in which device has the ceiling kbps.
func newCeilingDecision(device int, kbps uint32, limits []*message.GroupLimit) *message.GroupDecision {
	return &message.GroupDecision{CeilingsKbps: append(make([]uint32, device, device+1), kbps), Limits: limits}
}

// computeChannelRate returns the money that the ceiling kbps needs for a member of the groups of key on channel. The lowest rung needs
// none, since seats pay for that.
func (l *leader) computeChannelRate(key popDevice, channel topology.ChannelID, kbps uint32) money.Rate {
	var ceilingsKbps [config.MaxDeviceClassCount]uint32
	ceilingsKbps[key.device] = kbps
	rate := l.computeMemberRate(key, channel, &message.GroupDecision{CeilingsKbps: ceilingsKbps[:]})
	if rate <= l.controller.model.ComputeManifestRate(channel, key.pop, 0) {
		return 0
	}
	return rate
}

// computeCeilingRate returns the highest computeChannelRate.
func (l *leader) computeCeilingRate(key popDevice, kbps uint32) (highestRate money.Rate) {
	for channel := range topology.ChannelID(len(l.getTopology().Channels)) {
		highestRate = max(highestRate, l.computeChannelRate(key, channel, kbps))
	}
	return highestRate
}

// findAffordableKbps returns the highest ceiling for which computeCeilingRate is at most rate.
func (l *leader) findAffordableKbps(key popDevice, rate money.Rate) uint32 {
	kbps := group.Unlimited
	for channel := range topology.ChannelID(len(l.getTopology().Channels)) {
		isTooCostly := func(kbps int) bool { return l.computeChannelRate(key, channel, uint32(kbps)) > rate }
		if isTooCostly(kbps) {
			kbps = sort.Search(kbps, isTooCostly) - 1
		}
	}
	return uint32(kbps)
}

// buildListedRates returns the costs on pop under next and previous, which may be nil. A cut saves nothing until an edge has it.
func (l *leader) buildListedRates(now clock.Millis, pop topology.PopID, previous, next *message.GroupDecision, requestedRate money.Rate) *message.ListedRates {
	t := l.getTopology()
	listed := &message.ListedRates{Pop: uint32(pop), RequestedRate: int64(requestedRate), RoundAtMs: l.seller.GetTerms().GetRoundAtMs()}
	if previous.GetSequence() > l.groups.deliveredSequence {
		if index := slices.IndexFunc(l.groups.listed, func(rates *message.ListedRates) bool { return rates.Pop == uint32(pop) }); index >= 0 {
			listed.HighestRate = l.groups.listed[index].HighestRate
		}
	}
	for device := range t.Deployment.DeviceClasses {
		key := popDevice{pop, device}
		var deviceRate int64
		for channel := range topology.ChannelID(len(t.Channels)) {
			deviceRate = max(deviceRate, int64(l.computeMemberRate(key, channel, previous)), int64(l.computeMemberRate(key, channel, next)))
		}
		listed.HighestRate = max(listed.HighestRate, deviceRate)
		if now-l.groups.requestedAt[key] <= maxInputAge {
			// A member below this rate, by its channel's ladder or by a limit, does not follow a raise of the ceiling.
			rate := max(deviceRate, int64(l.computeCeilingRate(key, group.GetCeiling(next, device))))
			listed.LowestRate = min(cmp.Or(listed.LowestRate, math.MaxInt64), rate)
		}
	}
	listed.LowestRate = min(listed.LowestRate, listed.HighestRate)
	return listed
}
