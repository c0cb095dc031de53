package status

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
)

// A link is all paths between one ISP of a region and one provider. Its viewers are troubled if they download far
// slower than usual, or their edge finds the link impaired. Its excess is the troubled share less the share that congestion
// of the provider's PoPs explains, which the region's typical ISP shows.
const (
	// maxCongestionContrast is the factor by which congestion troubles one ISP more than the typical one.
	maxCongestionContrast = 2
	// A link is impaired after minTroubledSeconds with an excess of minExcess, and of minExcessViewers.
	minExcess          = 0.3
	minExcessViewers   = 10
	minTroubledSeconds = 3
	// Beside MinCorrelatedCount links of its provider that have just failed, minCorrelatedExcessViewers suffice.
	minCorrelatedExcessViewers = 3
	// Beside an impaired last mile in its region, another needs only minRegionalExcess, as an ISP with faster lines shows.
	minRegionalExcess = 0.15
	// Peering needs minPeeringExcess, because viewers who have moved to a slower provider also count as troubled.
	minPeeringExcess = 0.65
	// Congestion of the whole service can make an edge find a link impaired, and all its viewers then count as troubled for
	// 10 s more. Impaired peering that begins in such congestion is therefore tentative for tentativeDuration.
	tentativeDuration = 20 * time.Second
	// A link is repaired after minIntactSeconds in which at least minSampleViewers have an excess under maxIntactExcess. So a
	// link that all viewers have left stays impaired.
	minIntactSeconds = 20
	minSampleViewers = 5
	maxIntactExcess  = 0.1
	// A last mile needs longer, because its viewers' usual rates adapt to the fault.
	minLastMileIntactSeconds = 90
	// maxTypicalShare is the troubled share of the typical ISP above which a provider is congested, and yields no evidence.
	maxTypicalShare = 0.2
	// popFailureLead is how long a PoP must have been degraded to explain the trouble of a link, and not the reverse.
	popFailureLead = 10 * time.Second
	// maxLastMileContrast is the factor within which a fault of the last mile shows equally on the ISP's other links.
	maxLastMileContrast = 2.5
)

// impairmentKey identifies an ISP's peering with provider, or its last mile if provider is "".
type impairmentKey struct{ isp, provider string }

// impairment is the state of a link or a last mile that is impaired, or is suspected to be.
type impairment struct {
	member      Member
	isConfirmed bool
	// isTentative keeps a confirmed impairment out of the findings, and lets one intact sample end it.
	isTentative bool
	// excessSum and otherExcessSum are those of a suspected link and of the ISP's other links, over the troubled seconds that sampled both.
	excessSum, otherExcessSum float64
	troubledSeconds           int
	// intactSeconds counts a second with fewer than minSampleViewers in proportion.
	intactSeconds float64
}

// linkTracker holds the impairments between two views.
type linkTracker map[impairmentKey]*impairment

func (t *linkTracker) set(key impairmentKey, state *impairment) {
	if *t == nil {
		*t = linkTracker{}
	}
	(*t)[key] = state
}

func (t *linkTracker) restore(finding *Finding) {
	if finding.Kind == kindPeering || finding.Kind == kindLastMile {
		for _, member := range finding.Members {
			t.set(impairmentKey{member.Name, finding.Subject}, &impairment{member: member, isConfirmed: true})
		}
	}
}

// linkSample is the evidence of one second about one or more links.
type linkSample struct{ viewers, excessViewers float64 }

func (s linkSample) computeExcess() float64 { return numeric.DivideOrZero(s.excessViewers, s.viewers) }

// computeTypicalShares returns, by provider, the median troubled share of isps.
func computeTypicalShares(isps []*message.IspLinks, providerCount int) []float64 {
	typical := make([]float64, providerCount)
	for provider := range typical {
		var shares []float64
		for _, isp := range isps {
			if viewers := isp.LinkViewers[provider]; viewers >= minSampleViewers {
				shares = append(shares, float64(isp.TroubledViewers[provider])/float64(viewers))
			}
		}
		// A region with one ISP has no typical ISP to compare it with.
		if len(shares) > 1 {
			slices.Sort(shares)
			typical[provider] = shares[(len(shares)-1)/2]
		}
	}
	return typical
}

// checkRepair ends the confirmed impairment key once its samples have been intact for requiredSeconds.
func (t *linkTracker) checkRepair(key impairmentKey, sample linkSample, requiredSeconds float64) {
	state := (*t)[key]
	if sample.computeExcess() >= maxIntactExcess {
		state.intactSeconds = 0
	} else {
		state.intactSeconds += min(1, sample.viewers/minSampleViewers)
	}
	if state.intactSeconds >= requiredSeconds || state.isTentative && state.intactSeconds >= 1 {
		delete(*t, key)
	}
}

// hasEnoughViewers reports whether the excess of sample, which is of a link to provider, is too large to be chance.
func (t *linkTracker) hasEnoughViewers(provider string, now time.Time, sample linkSample) bool {
	if sample.excessViewers < minCorrelatedExcessViewers {
		return false
	}
	isRecent := func(member Member) bool { return now.Sub(member.Since) < relapseWindow }
	return sample.excessViewers >= minExcessViewers || sliceutil.CountMatches(t.listMembers(provider), isRecent) >= MinCorrelatedCount
}

// checkOnset confirms an impairment of the link key, or of the last mile if the ISP's other links are in trouble too.
func (t *linkTracker) checkOnset(key impairmentKey, member Member, sample, others linkSample, isCongested bool) {
	requiredExcess := minExcess
	if t.hasImpairment(member.Region, "") {
		requiredExcess = minRegionalExcess
	}
	if sample.computeExcess() < requiredExcess || !t.hasEnoughViewers(key.provider, member.Since, sample) {
		delete(*t, key)
		return
	}
	if (*t)[key] == nil {
		t.set(key, &impairment{member: member, isTentative: isCongested})
	}
	state := (*t)[key]
	state.troubledSeconds++
	hasOthers := others.viewers >= minSampleViewers || others.excessViewers >= minCorrelatedExcessViewers
	if hasOthers {
		state.excessSum += sample.computeExcess()
		state.otherExcessSum += others.computeExcess()
	}
	isLastMile := hasOthers && maxLastMileContrast*state.otherExcessSum >= state.excessSum
	if isLastMile && others.excessViewers < minCorrelatedExcessViewers {
		// A viewer who has just left this link still counts as troubled on its next one.
		return
	}
	state.isConfirmed = state.troubledSeconds >= minTroubledSeconds && (isLastMile || sample.computeExcess() >= minPeeringExcess)
	if state.isConfirmed && isLastMile {
		state.isTentative = false
		delete(*t, key)
		t.set(impairmentKey{isp: key.isp}, state)
	}
}

func (t *linkTracker) isConfirmed(key impairmentKey) bool {
	return (*t)[key] != nil && (*t)[key].isConfirmed
}

// updateISP takes the samples of one ISP's links, which are parallel to providers.
func (t *linkTracker) updateISP(member Member, providers []string, samples []linkSample, isCongested bool) {
	var unexplained linkSample
	for index, provider := range providers {
		if !t.isConfirmed(impairmentKey{member.Name, provider}) {
			unexplained.viewers += samples[index].viewers
			unexplained.excessViewers += samples[index].excessViewers
		}
	}
	lastMile := impairmentKey{isp: member.Name}
	for index, provider := range providers {
		sample := samples[index]
		switch key := (impairmentKey{member.Name, provider}); {
		case t.isConfirmed(key):
			t.checkRepair(key, sample, minIntactSeconds)
		case t.isConfirmed(lastMile):
			delete(*t, key)
		default:
			others := linkSample{unexplained.viewers - sample.viewers, unexplained.excessViewers - sample.excessViewers}
			t.checkOnset(key, member, sample, others, isCongested)
		}
	}
	if t.isConfirmed(lastMile) {
		t.checkRepair(lastMile, unexplained, minLastMileIntactSeconds)
	}
}

// promoteTentative ends the tentative state of provider's impairments that have lasted, or that confirm each other.
func (t *linkTracker) promoteTentative(now time.Time, provider string) {
	var confirmed []*impairment
	for key, state := range *t {
		if key.provider == provider && state.isConfirmed {
			confirmed = append(confirmed, state)
		}
	}
	for _, state := range confirmed {
		if len(confirmed) >= MinCorrelatedCount || now.Sub(state.member.Since) >= tentativeDuration {
			state.isTentative = false
		}
	}
}

// listMembers returns the ISPs whose peering with provider is impaired, or their last mile for "", largest first.
func (t *linkTracker) listMembers(provider string) (members []Member) {
	for key, state := range *t {
		if key.provider == provider && state.isConfirmed && !state.isTentative {
			members = append(members, state.member)
		}
	}
	slices.SortFunc(members, func(a, b Member) int {
		return cmp.Or(cmp.Compare(b.ViewerCount, a.ViewerCount), cmp.Compare(a.Name, b.Name))
	})
	return members
}

// hasImpairment reports whether an ISP of region has an impaired last mile, or impaired peering with provider.
func (t *linkTracker) hasImpairment(region, provider string) bool {
	for key, state := range *t {
		if state.isConfirmed && state.member.Region == region && (key.provider == "" || key.provider == provider) {
			return true
		}
	}
	return false
}

// findProvidersWithFailedPops returns the providers whose trouble in region says nothing about their peering.
func (d *diagnosis) findProvidersWithFailedPops(region string) map[string]bool {
	wasDegraded := map[string]bool{}
	for _, finding := range d.earlierFindings {
		end := cmp.Or(finding.ResolvedAt, d.cluster.Time)
		duration := end.Sub(finding.Since)
		// Viewers who return to a PoP are troubled for a while.
		if finding.Severity != Notice && duration > popFailureLead && d.cluster.Time.Sub(end) < min(duration, relapseWindow) {
			wasDegraded[finding.Subject] = true
		}
	}
	hasFailedPop := map[string]bool{}
	for _, pop := range d.cluster.Pops {
		if pop.Region == region && !pop.IsDrained && (pop.Health == PopSilent || wasDegraded[pop.Name] || d.popTrends[pop.Name].isSurging) {
			hasFailedPop[pop.Provider] = true
		}
	}
	return hasFailedPop
}

// checkISPs updates d.links from the shards' evidence, and reports its impairments.
func (d *diagnosis) checkISPs() {
	t := d.Settings.Topology
	var providers []string
	for _, provider := range t.Deployment.Providers {
		providers = append(providers, provider.Name)
	}
	for index := range t.Regions {
		d.updateRegionLinks(&t.Regions[index], providers)
	}
	for _, provider := range providers {
		d.links.promoteTentative(d.cluster.Time, provider)
		d.addForMembers(Warning, kindPeering, provider, "The peering with "+provider+" is slow or fails for these ISPs", d.links.listMembers(provider))
	}
	d.addForMembers(Notice, kindLastMile, "", "ISPs are slow on every path, so no move helps them", d.links.listMembers(""))
}

func (d *diagnosis) updateRegionLinks(region *topology.Region, providers []string) {
	names := d.Settings.Topology.Deployment.ISPs
	var isps []*message.IspLinks
	var measuredCount, viewerCount int64
	for _, id := range region.Shards {
		shard := &d.cluster.Shards[id]
		if len(shard.links) > 0 {
			viewerCount += shard.viewerCount
		}
		for _, isp := range shard.links {
			measuredCount += int64(isp.ViewerCount)
			if int(isp.Isp) < len(names) && len(isp.LinkViewers) == len(providers) && len(isp.TroubledViewers) == len(providers) {
				isps = append(isps, isp)
			}
		}
	}
	// The edges also count the viewers that send no measurements.
	viewersPerMeasured := max(1, numeric.DivideOrZero(viewerCount, measuredCount))
	hasFailedPop := d.findProvidersWithFailedPops(region.Name)
	typicalShares := computeTypicalShares(isps, len(providers))
	for _, isp := range isps {
		member := Member{Name: region.Name + "/" + names[isp.Isp], Region: region.Name, Since: d.cluster.Time}
		member.ViewerCount = int64(viewersPerMeasured * float64(isp.ViewerCount))
		if isp.ViewerCount < minSampleViewers {
			// Without viewers, the link can show no repair, and its fault affects nobody.
			maps.DeleteFunc(d.links, func(key impairmentKey, _ *impairment) bool { return key.isp == member.Name })
			continue
		}
		samples := make([]linkSample, len(providers))
		for index, provider := range providers {
			if viewers := float64(isp.LinkViewers[index]); !hasFailedPop[provider] && typicalShares[index] <= maxTypicalShare {
				explainedViewers := maxCongestionContrast * typicalShares[index] * viewers
				samples[index] = linkSample{viewers, max(0, float64(isp.TroubledViewers[index])-explainedViewers)}
			}
		}
		d.links.updateISP(member, providers, samples, d.isCongested)
	}
}
