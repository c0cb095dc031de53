package status

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
)

// A link is all paths between one ISP of a region and one provider. Its viewers are troubled if they download far
// slower than usual, or their edge finds the link impaired. Its excess is the troubled share less the share that congestion
// of the provider's PoPs explains, which the region's typical ISP shows.
const (
	// maxCongestionContrast is the factor by which congestion troubles one ISP more than the typical one.
	maxCongestionContrast = 2
	// maxTypicalShare is the troubled share of the typical ISP above which a provider is congested, and yields no evidence.
	maxTypicalShare = 0.2
	// minSampleViewers is the number of viewers from which a link's shares count.
	minSampleViewers = 5
	// popFailureLead is how long a PoP must have been degraded to explain the trouble of a link, and not the reverse.
	popFailureLead = 10 * time.Second
	// baselineSeconds is the memory of an ISP's usual rates, and minBaselineSeconds the least that makes them known.
	baselineSeconds    = 120
	minBaselineSeconds = 60
)

// linkSample is the evidence about one or more links.
type linkSample struct{ viewers, excessViewers float64 }

func (s linkSample) computeExcess() float64 { return numeric.DivideOrZero(s.excessViewers, s.viewers) }

func (s *linkSample) add(other linkSample) {
	s.viewers += other.viewers
	s.excessViewers += other.excessViewers
}

// movingMean is the mean and variance of about the last baselineSeconds values.
type movingMean struct{ mean, variance, count float64 }

func (m *movingMean) add(value float64) {
	m.count = min(m.count+1, baselineSeconds)
	deviation := value - m.mean
	m.mean += deviation / m.count
	m.variance += (deviation*(value-m.mean) - m.variance) / m.count
}

// ispBaseline is what one ISP of a region usually gets.
type ispBaseline struct {
	// logRates is indexed by provider, and is of ln(download rate in kbit/s).
	logRates    []movingMean
	bitrateKbps movingMean
}

// ispEvidence is one second of one ISP in a region.
type ispEvidence struct {
	member Member
	*message.IspLinks
	baseline *ispBaseline
	// samples is indexed by provider.
	samples []linkSample
	// slowdown is how far ln(download rate) of slowdownViewers is below its baseline, beyond that of the region's intact ISPs. Unlike
	// the excess, it does not fade as the players' own usual rates adapt to a fault.
	slowdown, slowdownViewers float64
}

// measureDeviation returns how far ln(download rate) on the link to provider is above its baseline, and the viewers that show it.
func (e *ispEvidence) measureDeviation(provider int) (deviation, viewers float64) {
	usual := e.baseline.logRates[provider]
	if e.DownloadKbps[provider] == 0 || usual.count < minBaselineSeconds {
		return 0, 0
	}
	return math.Log(float64(e.DownloadKbps[provider])) - usual.mean, float64(e.LinkViewers[provider])
}

// computeTypicalShare returns the median troubled share of the links of isps to provider. Links with too few viewers are pooled,
// and each counts once with its pool's share, or else a fault of a small region's largest ISPs would look typical.
func computeTypicalShare(isps []*ispEvidence, provider int) float64 {
	var shares []float64
	var pool linkSample
	pooledLinkCount := 0
	for _, isp := range isps {
		link := linkSample{float64(isp.LinkViewers[provider]), float64(isp.TroubledViewers[provider])}
		if link.viewers >= minSampleViewers {
			shares = append(shares, link.computeExcess())
		} else if link.viewers > 0 {
			pooledLinkCount++
			if pool.add(link); pool.viewers >= minSampleViewers {
				shares = append(shares, slices.Repeat([]float64{pool.computeExcess()}, pooledLinkCount)...)
				pool, pooledLinkCount = linkSample{}, 0
			}
		}
	}
	// A region with one ISP has no typical ISP to compare it with.
	if len(shares) < 2 {
		return 0
	}
	slices.Sort(shares)
	return shares[(len(shares)-1)/2]
}

// findProvidersWithFailedPops returns the providers whose trouble in region says nothing about their peering.
func (d *diagnosis) findProvidersWithFailedPops(region string) map[string]bool {
	wasDegraded := map[string]bool{}
	for _, finding := range d.earlierFindings {
		end := cmp.Or(finding.ResolvedAt, d.cluster.Time)
		duration := end.Sub(finding.Since)
		// Viewers who return to a PoP are troubled for a while.
		if !finding.isMinor() && duration > popFailureLead && d.cluster.Time.Sub(end) < min(duration, relapseWindow) {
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

// listISPs returns the ISPs that the shards of region report on, without their samples.
func (d *diagnosis) listISPs(region *topology.Region, providerCount int) (isps []*ispEvidence) {
	names := d.Settings.Topology.Deployment.ISPs
	var measuredCount, viewerCount int64
	for _, id := range region.Shards {
		shard := &d.cluster.Shards[id]
		if len(shard.links) > 0 {
			viewerCount += shard.viewerCount
		}
		for _, links := range shard.links {
			measuredCount += int64(links.ViewerCount)
			if int(links.Isp) < len(names) && len(links.LinkViewers) == providerCount && len(links.TroubledViewers) == providerCount {
				member := Member{Name: region.Name + "/" + names[links.Isp], Region: region.Name, Since: d.cluster.Time}
				isps = append(isps, &ispEvidence{member: member, IspLinks: links, baseline: d.links.findBaseline(member.Name, providerCount)})
			}
		}
	}
	// The edges also count the viewers that send no measurements.
	viewersPerMeasured := max(1, numeric.DivideOrZero(viewerCount, measuredCount))
	for _, isp := range isps {
		isp.member.ViewerCount = int64(viewersPerMeasured * float64(isp.ViewerCount))
	}
	return isps
}

// collectEvidence returns this second's evidence about the ISPs of region, and adds it to their baselines.
func (d *diagnosis) collectEvidence(region *topology.Region, providers []string) []*ispEvidence {
	isps := d.listISPs(region, len(providers))
	hasFailedPop := d.findProvidersWithFailedPops(region.Name)
	for index, provider := range providers {
		typicalShare := computeTypicalShare(isps, index)
		for _, isp := range isps {
			sample := linkSample{float64(isp.LinkViewers[index]), float64(isp.TroubledViewers[index])}
			if !hasFailedPop[provider] && typicalShare <= maxTypicalShare {
				sample.excessViewers = max(0, sample.excessViewers-maxCongestionContrast*typicalShare*sample.viewers)
			} else if sample.computeExcess() >= minRegionalExcess {
				// The provider may explain trouble, but viewers without any still show an intact link.
				sample = linkSample{}
			}
			isp.samples = append(isp.samples, sample)
		}
		d.links.addSlowdowns(isps, index, provider)
	}
	for _, isp := range isps {
		isp.slowdown = numeric.DivideOrZero(isp.slowdown, isp.slowdownViewers)
		if isp.BitrateViewers > 0 {
			isp.baseline.bitrateKbps.add(float64(isp.BitrateKbps))
		}
	}
	return isps
}

// addSlowdowns adds the link to provider, which has index, to the slowdown and the baseline of each of isps.
func (t *linkTracker) addSlowdowns(isps []*ispEvidence, index int, provider string) {
	var intact, impaired []*ispEvidence
	var deviations []float64
	var intactViewers float64
	for _, isp := range isps {
		switch {
		case index >= len(isp.DownloadKbps) || t.isConfirmed(impairmentKey{isp.member.Name, provider}):
		case t.isConfirmed(impairmentKey{isp: isp.member.Name}):
			impaired = append(impaired, isp)
		default:
			intact = append(intact, isp)
			if deviation, viewers := isp.measureDeviation(index); viewers > 0 {
				deviations = append(deviations, deviation)
				intactViewers += viewers
			}
		}
	}
	// A median ignores the ISPs that share a fault, and are too small for a diagnosis.
	var commonDeviation float64
	if count := len(deviations); count > 0 {
		slices.Sort(deviations)
		commonDeviation = (deviations[(count-1)/2] + deviations[count/2]) / 2 * intactViewers / (intactViewers + minSampleViewers)
	}
	for _, isp := range impaired {
		deviation, viewers := isp.measureDeviation(index)
		isp.slowdown += viewers * (commonDeviation - deviation)
		isp.slowdownViewers += viewers
		// The baseline follows that of the intact ISPs, and not the fault.
		isp.baseline.logRates[index].mean += commonDeviation / baselineSeconds
	}
	for _, isp := range intact {
		if kbps := isp.DownloadKbps[index]; kbps > 0 {
			isp.baseline.logRates[index].add(math.Log(float64(kbps)))
		}
	}
}
