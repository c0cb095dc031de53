package status

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"kiwara.example/steer/internal/base/sliceutil"
)

// A troubled link alone names no cause. The ISP's other links do: intact ones show a fault of the peering, and troubled ones a fault
// of the last mile. Without viewers on them, the cause stays unknown.
const (
	// A link is troubled with an excess of minExcess, and of minExcessViewers.
	minExcess        = 0.3
	minExcessViewers = 10
	// Beside MinCorrelatedCount links of its provider that have just failed, minCorrelatedExcessViewers suffice.
	minCorrelatedExcessViewers = 3
	// Beside an impaired last mile in its region, another needs only minRegionalExcess, as an ISP with faster lines shows.
	minRegionalExcess = 0.15
	// Peering needs minPeeringExcess, because viewers who have moved to a slower provider also count as troubled.
	minPeeringExcess  = 0.65
	minPeeringSeconds = 3
	// The other causes need longer, because a viewer who has just left a link still counts as troubled on its next one.
	minLastMileSeconds = 8
	// maxLastMileContrast is the factor within which a fault of the last mile shows equally on the ISP's other links.
	maxLastMileContrast = 2.5
	// Congestion of the whole service can make an edge find a link impaired, and all its viewers then count as troubled for
	// 10 s more. An impairment that begins in such congestion is therefore tentative for tentativeDuration after its diagnosis.
	tentativeDuration = 17 * time.Second
)

const (
	// A link is repaired after minIntactSeconds in which at least minSampleViewers have an excess under maxIntactExcess. So a
	// link that all viewers have left stays impaired.
	minIntactSeconds = 20
	maxIntactExcess  = 0.1
	// A last mile is intact in a second with under half of the fault's slowdown, or under maxIntactSlowdown.
	maxIntactSlowdown = 0.15
	// A last mile without a baseline has only its excess, which fades. It needs minUnmeasuredIntactSeconds.
	minUnmeasuredIntactSeconds = 90
)

// impairmentKey identifies an ISP's link to provider, or its last mile if provider is "".
type impairmentKey struct{ isp, provider string }

// impairment is the state of a link or a last mile that is impaired, or is suspected to be.
type impairment struct {
	member Member
	// kind is kindPeering, kindLastMile or kindISPSlow, or "" while the evidence suffices for none.
	kind        FindingKind
	diagnosedAt time.Time
	// isTentative keeps the impairment out of the findings, and lets one intact sample end it.
	isTentative bool
	// own and others sum a link and the ISP's other links, over the troubled seconds that sampled both.
	own, others linkSample
	// severeSeconds is the number of the latest troubledSeconds that had minPeeringExcess.
	troubledSeconds, severeSeconds int
	// hasBaseline is false if the monitor did not see the ISP before the fault.
	hasBaseline           bool
	slowdown, bitrateKbps movingMean
	// intactSeconds counts a second with fewer than minSampleViewers in proportion.
	intactSeconds float64
}

// linkTracker holds the impairments and baselines between two views.
type linkTracker struct {
	impairments map[impairmentKey]*impairment
	// baselines is keyed by the name of an ISP in its region.
	baselines map[string]*ispBaseline
}

func (t *linkTracker) set(key impairmentKey, state *impairment) {
	if t.impairments == nil {
		t.impairments = map[impairmentKey]*impairment{}
	}
	t.impairments[key] = state
}

func (t *linkTracker) findBaseline(isp string, providerCount int) *ispBaseline {
	if t.baselines == nil {
		t.baselines = map[string]*ispBaseline{}
	}
	if t.baselines[isp] == nil {
		t.baselines[isp] = &ispBaseline{}
	}
	t.baselines[isp].logRates = sliceutil.Extend(t.baselines[isp].logRates, providerCount)
	return t.baselines[isp]
}

// restore adopts the impairments of finding. One that this monitor has observed itself keeps its evidence.
func (t *linkTracker) restore(finding *Finding) {
	if finding.Kind != kindPeering && finding.Kind != kindLastMile {
		return
	}
	for _, member := range finding.Members {
		if key := (impairmentKey{member.Name, finding.Subject}); t.isConfirmed(key) {
			t.impairments[key].member.Since, t.impairments[key].isTentative = member.Since, false
		} else {
			t.set(key, &impairment{member: member, kind: finding.Kind})
		}
	}
}

// isConfirmed reports whether key has an impairment with a known cause.
func (t *linkTracker) isConfirmed(key impairmentKey) bool {
	state := t.impairments[key]
	return state != nil && state.kind != "" && state.kind != kindISPSlow
}

// recordIntactness adds a second with viewers to the evidence of a repair, or takes it away. It dates the repair by the start of
// that evidence, and reports whether there are requiredSeconds of it.
func (i *impairment) recordIntactness(now time.Time, isIntact bool, viewers, requiredSeconds float64) (isRepaired bool) {
	const troubledSecondWeight = 3
	weight := min(1, viewers/minSampleViewers)
	if !isIntact {
		weight *= -troubledSecondWeight
	}
	i.intactSeconds = max(0, i.intactSeconds+weight)
	if i.intactSeconds == 0 {
		i.member.RecoveringSince = time.Time{}
	} else if i.member.RecoveringSince.IsZero() {
		i.member.RecoveringSince = now
	}
	return i.intactSeconds >= requiredSeconds || i.isTentative && i.intactSeconds >= 1
}

// checkRepair ends the impairment key of isp once it has been intact for long enough. sample is of the links that it concerns.
func (t *linkTracker) checkRepair(key impairmentKey, isp *ispEvidence, sample linkSample) {
	state := t.impairments[key]
	isIntact, viewers, requiredSeconds := sample.computeExcess() < maxIntactExcess, sample.viewers, float64(minIntactSeconds)
	if state.kind == kindLastMile && state.hasBaseline {
		if state.intactSeconds == 0 && isp.slowdownViewers > 0 {
			state.slowdown.add(isp.slowdown)
		}
		isIntact, viewers = isIntact && isp.slowdown < max(maxIntactSlowdown, state.slowdown.mean/2), isp.slowdownViewers
	} else if state.kind == kindLastMile {
		requiredSeconds = minUnmeasuredIntactSeconds
	}
	if state.recordIntactness(isp.member.Since, isIntact, viewers, requiredSeconds) {
		delete(t.impairments, key)
	}
	if state.hasBaseline && state.intactSeconds == 0 && isp.BitrateViewers > 0 {
		state.bitrateKbps.add(float64(isp.BitrateKbps))
		usual := *state.member.Bitrate
		usual.DuringKbps = state.bitrateKbps.mean
		state.member.Bitrate = &usual
	}
}

// isTroubled reports whether the excess of sample, which is of the link key of isp, is too large to be chance. Half as much
// continues a suspicion.
func (t *linkTracker) isTroubled(key impairmentKey, isp *ispEvidence, sample, others linkSample) bool {
	if sample.excessViewers < minCorrelatedExcessViewers || sample.computeExcess() < minRegionalExcess {
		return false
	}
	if t.impairments[key] != nil {
		return sample.excessViewers+others.excessViewers >= minExcessViewers/2 || t.hasWidePeeringFault(isp.member.Since, key.provider)
	}
	return (sample.computeExcess() >= minExcess || t.hasImpairment(isp.member.Region, "")) &&
		(sample.excessViewers+others.excessViewers >= minExcessViewers || t.hasWidePeeringFault(isp.member.Since, key.provider))
}

// countRecentLinks returns the number of links to provider whose trouble has just begun, of those that isCounted accepts.
func (t *linkTracker) countRecentLinks(now time.Time, provider string, isCounted func(*impairment) bool) (count int) {
	for key, state := range t.impairments {
		if key.provider == provider && now.Sub(state.member.Since) < relapseWindow && isCounted(state) {
			count++
		}
	}
	return count
}

// hasWidePeeringFault reports whether the peering of provider has just failed for several ISPs.
func (t *linkTracker) hasWidePeeringFault(now time.Time, provider string) bool {
	return t.countRecentLinks(now, provider, func(state *impairment) bool { return state.kind == kindPeering && !state.isTentative }) >= MinCorrelatedCount
}

// hasWideTrouble is like hasWidePeeringFault, but also counts the links that have no diagnosis yet.
func (t *linkTracker) hasWideTrouble(now time.Time, provider string) bool {
	return t.countRecentLinks(now, provider, func(*impairment) bool { return true }) >= MinCorrelatedCount
}

func newImpairment(isp *ispEvidence) *impairment {
	state := &impairment{member: isp.member}
	if usual := isp.baseline.bitrateKbps; usual.count >= minBaselineSeconds {
		state.hasBaseline = true
		state.member.Bitrate = &BitrateChange{
			BeforeKbps: usual.mean, DuringKbps: float64(isp.BitrateKbps), VariationKbps: math.Sqrt(usual.variance),
			ViewerCount: int64(isp.BitrateViewers), BaselineSeconds: int64(usual.count),
		}
	}
	return state
}

// findCause adds a troubled second to the evidence, and returns the kind that it supports, or "".
func (i *impairment) findCause(sample, others linkSample) FindingKind {
	i.troubledSeconds++
	if i.severeSeconds++; sample.computeExcess() < minPeeringExcess {
		i.severeSeconds = 0
	}
	if others.viewers >= minSampleViewers || others.excessViewers >= minCorrelatedExcessViewers {
		i.own.add(sample)
		i.others.add(others)
	}
	areOthersTroubled := maxLastMileContrast*i.others.computeExcess() >= i.own.computeExcess()
	// In a small sample, chance alone can make one of several troubled links far worse than the others.
	areOthersIntact := !areOthersTroubled && (sample.excessViewers >= minExcessViewers || i.others.computeExcess() < minRegionalExcess)
	// Viewers leave a failed link within seconds, so one severe second suffices unless congestion can explain it.
	isSevere := i.severeSeconds >= minPeeringSeconds || i.severeSeconds > 0 && i.troubledSeconds >= minPeeringSeconds && !i.isTentative
	switch {
	case areOthersIntact && isSevere:
		return kindPeering
	case i.troubledSeconds < minLastMileSeconds:
		return ""
	case i.others.viewers == 0:
		return kindISPSlow
	case areOthersTroubled && others.excessViewers >= minCorrelatedExcessViewers:
		return kindLastMile
	default:
		return i.kind
	}
}

// checkOnset follows the link key of isp, which has no known fault, until its trouble ends or has a cause.
func (t *linkTracker) checkOnset(key impairmentKey, isp *ispEvidence, sample, others linkSample, isCongested bool) {
	state := t.impairments[key]
	if !t.isTroubled(key, isp, sample, others) {
		if state != nil && state.kind == kindISPSlow {
			sample.add(others)
			t.checkRepair(key, isp, sample)
		} else {
			delete(t.impairments, key)
		}
		return
	}
	if state == nil {
		state = newImpairment(isp)
		t.set(key, state)
	}
	state.isTentative = state.isTentative || isCongested && state.kind == ""
	state.intactSeconds, state.member.RecoveringSince = 0, time.Time{}
	if kind := state.findCause(sample, others); kind != state.kind {
		state.kind, state.diagnosedAt = kind, isp.member.Since
	}
	if state.kind == kindLastMile {
		state.isTentative = false
		delete(t.impairments, key)
		t.set(impairmentKey{isp: key.isp}, state)
	}
}

// updateISP takes the evidence of one ISP, whose samples are parallel to providers.
func (t *linkTracker) updateISP(isp *ispEvidence, providers []string, isCongested bool) {
	name := isp.member.Name
	if isp.ViewerCount < minSampleViewers {
		// Without viewers, a link can show no repair, and its fault affects nobody.
		maps.DeleteFunc(t.impairments, func(key impairmentKey, _ *impairment) bool { return key.isp == name })
		return
	}
	var unexplained linkSample
	for index, provider := range providers {
		if !t.isConfirmed(impairmentKey{name, provider}) {
			unexplained.add(isp.samples[index])
		}
	}
	lastMile := impairmentKey{isp: name}
	if t.isConfirmed(lastMile) {
		t.checkRepair(lastMile, isp, unexplained)
	}
	for index, provider := range providers {
		sample := isp.samples[index]
		switch key := (impairmentKey{name, provider}); {
		case t.isConfirmed(key):
			t.checkRepair(key, isp, sample)
		case t.isConfirmed(lastMile):
			delete(t.impairments, key)
		default:
			t.checkOnset(key, isp, sample, linkSample{unexplained.viewers - sample.viewers, unexplained.excessViewers - sample.excessViewers}, isCongested)
		}
	}
}

// promoteTentative ends the tentative state of provider's impairments that have lasted, or that confirm each other.
func (t *linkTracker) promoteTentative(now time.Time, provider string) {
	isPeering := func(state *impairment) bool { return state.kind == kindPeering }
	isCorrelated := t.countRecentLinks(now, provider, isPeering) >= MinCorrelatedCount
	for key, state := range t.impairments {
		if key.provider == provider && state.kind != "" && (isCorrelated || now.Sub(state.diagnosedAt) >= tentativeDuration) {
			state.isTentative = false
		}
	}
}

// listMembers returns the ISPs with an impairment of kind, largest first. provider is "" for a last mile.
func (t *linkTracker) listMembers(kind FindingKind, provider string) (members []Member) {
	for key, state := range t.impairments {
		if key.provider == provider && state.kind == kind && !state.isTentative {
			members = append(members, state.member)
		}
	}
	slices.SortFunc(members, func(a, b Member) int {
		return cmp.Or(cmp.Compare(b.ViewerCount, a.ViewerCount), cmp.Compare(a.Name, b.Name))
	})
	return members
}

// hasImpairment reports whether an ISP of region has an impaired last mile, or an impaired link to provider.
func (t *linkTracker) hasImpairment(region, provider string) bool {
	for key, state := range t.impairments {
		if state.kind != "" && state.member.Region == region && (key.provider == "" || key.provider == provider) {
			return true
		}
	}
	return false
}

// checkISPs updates d.links from the shards' evidence, and reports its impairments.
func (d *diagnosis) checkISPs() {
	t := d.Settings.Topology
	var providers []string
	for _, provider := range t.Deployment.Providers {
		providers = append(providers, provider.Name)
	}
	for index := range t.Regions {
		for _, isp := range d.collectEvidence(&t.Regions[index], providers) {
			d.links.updateISP(isp, providers, d.isCongested)
		}
	}
	for _, provider := range providers {
		d.links.promoteTentative(d.cluster.Time, provider)
		d.addForMembers(Warning, kindPeering, provider, "The peering with "+provider+" is slow or fails for these ISPs", d.links.listMembers(kindPeering, provider))
		d.addForMembers(Notice, kindISPSlow, provider, "ISPs are slow on "+provider+" for an unknown cause, since too few of their viewers use another provider",
			d.links.listMembers(kindISPSlow, provider))
	}
	d.addForMembers(Notice, kindLastMile, "", "ISPs are slow on every provider that they use, so no move helps them", d.links.listMembers(kindLastMile, ""))
}
