package ledger

import (
	"time"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// A provider's preference falls from 1 to 0 as its projected share rises from shareMargin above its minimum by another shareBand.
	shareMargin = 0.01
	shareBand   = 0.03
	// shareHorizon is how long the present rates are projected to last. That damps the loop early in a month, and bridges late meters.
	shareHorizon = 90 * clock.Second
	// maxBatchInterval bounds the time for which a volume that does not change is extrapolated.
	maxBatchInterval = 10 * clock.Minute
	// commitmentHorizon is about the time that the viewers take to leave a provider that is no longer preferred.
	commitmentHorizon = 30 * clock.Second
	// yieldDelay is how long the full preference may take to bring a provider its share.
	yieldDelay = 30 * clock.Second
)

// contracts turns the volumes of the billing months into the planners' preferences. The volumes are sums of the spend history, so
// they need no state of their own. The cap depends on none of this.
type contracts struct {
	// preferences is SpendPrice.ProviderPreferences.
	preferences []float64
	statuses    []*message.ContractStatus
	// shortSince has the time since which each provider has lacked its share despite the full preference.
	shortSince map[int]clock.Millis
	// recent has each provider's bytes that its meters and logs probably lack.
	recent []recentVolume
}

// recentVolume estimates a provider's bytes since its volume last changed. Logs and readings arrive in batches, at other times for each
// provider. Early in a month, each batch would otherwise reverse the preferences.
type recentVolume struct {
	reportedByteCount    int64
	changedAt, updatedAt clock.Millis
	byteCount            float64
}

func (v *recentVolume) update(now clock.Millis, reportedByteCount, kbps int64) {
	if v.updatedAt == 0 || reportedByteCount != v.reportedByteCount {
		*v = recentVolume{reportedByteCount: reportedByteCount, changedAt: now}
	} else if now-v.changedAt <= maxBatchInterval {
		v.byteCount += projectBytes(0, kbps, now-v.updatedAt)
	}
	v.updatedAt = now
}

// updateContracts follows each round.
func (l *Ledger) updateContracts(now clock.Millis) {
	t := l.state.model.Topology
	providers := t.Deployment.Providers
	rates := make([]int64, len(providers))
	for _, use := range l.leadership.settlement.reported.Pops {
		if int(use.Pop) < len(t.Pops) {
			rates[t.Pops[use.Pop].Provider] += use.UsedKbps - use.FeeKbps
		}
	}
	totalKbps := sumElements(rates)
	previous := l.leadership.contracts
	next := contracts{shortSince: map[int]clock.Millis{}, recent: make([]recentVolume, len(providers))}
	copy(next.recent, previous.recent)
	var recentByteCount float64
	for index, byteCount := range l.sumProviderBytes(now-t.Windows.Length-clock.Hour, now) {
		next.recent[index].update(now, byteCount, rates[index])
		recentByteCount += next.recent[index].byteCount
	}
	volumesByStart := map[time.Time][]int64{}
	sharePreferences, hasCommitment := make([]float64, len(providers)), make([]bool, len(providers))
	var highestPreference float64
	for index := range providers {
		contract := &providers[index].Contract
		if contract.MinShare == 0 && contract.Commitment.GB == 0 {
			continue
		}
		start, end := contract.FindBillingMonth(now.Time())
		if volumesByStart[start] == nil {
			volumesByStart[start] = l.sumProviderBytes(clock.FromTime(start), clock.FromTime(end))
		}
		status := &message.ContractStatus{
			Provider: uint32(index), ByteCount: volumesByStart[start][index], TotalByteCount: sumElements(volumesByStart[start]),
			CurrentShare: numeric.DivideOrZero(rates[index], totalKbps),
		}
		next.statuses = append(next.statuses, status)
		hasCommitment[index] = projectBytes(status.ByteCount, rates[index], commitmentHorizon) < contract.Commitment.GB*1e9
		if contract.MinShare == 0 {
			continue
		}
		share := numeric.DivideOrZero(projectBytes(status.ByteCount, rates[index], shareHorizon)+next.recent[index].byteCount,
			projectBytes(status.TotalByteCount, totalKbps, shareHorizon)+recentByteCount)
		sharePreferences[index] = min(max(1+(contract.MinShare+shareMargin-share)/shareBand, 0), 1)
		highestPreference = max(highestPreference, sharePreferences[index])
		if totalKbps > 0 && max(share, status.CurrentShare) < contract.MinShare {
			since, wasShort := previous.shortSince[index]
			if !wasShort {
				since = now
			}
			next.shortSince[index], status.IsYielding = since, now-since >= yieldDelay
		}
	}
	if len(next.statuses) > 0 {
		next.preferences = sharePreferences
		for index := range providers {
			if hasCommitment[index] {
				// A commitment yields to the minimum shares of the others.
				next.preferences[index] = min(1, sharePreferences[index]+1-highestPreference)
			}
		}
	}
	l.leadership.contracts = next
}

// sumProviderBytes returns each provider's volume in the spend periods from from to until.
func (l *Ledger) sumProviderBytes(from, until clock.Millis) []int64 {
	byteCounts := make([]int64, len(l.state.model.Topology.Deployment.Providers))
	for _, period := range l.ListSpendPeriods(from, until) {
		byteCounts = addElements(byteCounts, period.ProviderBytes)
	}
	return byteCounts
}

func projectBytes(byteCount, kbps int64, horizon clock.Millis) float64 {
	return float64(byteCount) + float64(kbps)*float64(horizon)/8
}
