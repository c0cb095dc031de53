package planner

import (
	"math"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/protocol/message"
)

// ListLinks implements Planner.
func (p *shardPlanner) ListLinks() []*message.IspLinks {
	s := p.state
	if s.planCount == 0 {
		return nil
	}
	isps := make([]*message.IspLinks, len(p.quality.links))
	for index, links := range p.quality.links {
		firstCohort := index * s.deviceCount
		var viewers float64
		for _, cohortViewers := range s.cohortViewers[firstCohort : firstCohort+s.deviceCount] {
			viewers += cohortViewers
		}
		isp := &message.IspLinks{Isp: uint32(s.cohorts[firstCohort].ISP()), ViewerCount: roundToUint32(viewers)}
		for _, l := range links {
			isp.LinkViewers = append(isp.LinkViewers, roundToUint32(l.evidence.viewers))
			isp.TroubledViewers = append(isp.TroubledViewers, roundToUint32(max(l.evidence.impairedViewers, l.evidence.slowViewers)))
		}
		addRates(s, firstCohort, isp)
		isps[index] = isp
	}
	return isps
}

// addRates sets the download rates and the bitrate of isp, whose cohorts start at firstCohort.
func addRates(s *shardState, firstCohort int, isp *message.IspLinks) {
	downloads := make([]rateSamples, len(isp.LinkViewers))
	var bitrateViewers, bitrateSumKbps float64
	for cohort := firstCohort; cohort < firstCohort+s.deviceCount; cohort++ {
		cells := getRow(s, s.cells, cohort)
		for index := range cells {
			cell, p := &cells[index], &s.paths[index]
			bitrateViewers += float64(cell.BitrateViewers)
			bitrateSumKbps += float64(cell.BitrateKbps)
			if cell.DownloadSeconds > 0 && cell.SegmentKilobits > 0 && !p.isFailing() && p.share.GetState() != message.PopState_POP_STATE_CONGESTED {
				downloads[p.provider].sessionCount += float64(cell.Viewers)
				downloads[p.provider].sum += float64(cell.Viewers) * math.Log(float64(cell.SegmentKilobits/cell.DownloadSeconds))
			}
		}
	}
	isp.BitrateViewers, isp.BitrateKbps = roundToUint32(bitrateViewers), roundToUint32(numeric.DivideOrZero(bitrateSumKbps, bitrateViewers))
	isp.DownloadKbps = make([]uint32, len(downloads))
	for provider, download := range downloads {
		if download.sessionCount > 0 {
			isp.DownloadKbps[provider] = roundToUint32(math.Exp(download.sum / download.sessionCount))
		}
	}
}
