package status

import (
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
)

// A PoP with under lowCapacityRatio of its reported or recent capacity gets a notice, since the load of other tenants
// varies that much. Under criticalCapacityRatio it is degraded.
const (
	lowCapacityRatio      = 0.75
	criticalCapacityRatio = 0.5
	// minLossDuration is how long the reported capacity must be under criticalCapacityRatio, or a report overdue.
	minLossDuration = 3 * time.Second
)

const (
	// A low estimate is evidence only once minActiveViewers have asked for minProbedShare of it.
	minActiveViewers = 10
	minProbedShare   = 0.5
	// A PoP fails in part if highFailingShare of its requests fail, and at least minFailingPerSecond.
	highFailingShare    = 0.1
	minFailingPerSecond = 2.0
	// Viewers can leave within seconds, so one second with burstFailingShare and minBurstCount suffices too.
	burstFailingShare = 0.15
	minBurstCount     = 20
	// congestionEvidenceFactor multiplies these four limits while the whole service is congested.
	congestionEvidenceFactor = 2
	// MinCorrelatedCount is the number of one provider's PoPs or links from which their findings confirm each other.
	MinCorrelatedCount = 3
)

func (d *diagnosis) checkPops(peakByPop map[int]*message.CapacityPeak) {
	silentByProvider := map[string][]Member{}
	plannedByProvider := map[string][]Member{}
	countByProvider := map[string]int{}
	for index := range d.cluster.Pops {
		pop := &d.cluster.Pops[index]
		countByProvider[pop.Provider]++
		switch member := (Member{Name: pop.Name, Region: pop.Region, Since: pop.ReportedAt}); {
		case pop.Health != PopSilent || pop.isRetired:
		case d.cluster.Time.Sub(pop.ReportedAt) < max(nodestatus.MaxAge.Duration(), pop.reportValidity)+minLossDuration:
			// A healthy PoP loses a few reports in a row now and then.
		case pop.IsDrained && !d.wasSilentInService(pop):
			plannedByProvider[pop.Provider] = append(plannedByProvider[pop.Provider], member)
		default:
			silentByProvider[pop.Provider] = append(silentByProvider[pop.Provider], member)
		}
		// A declared capacity changes only by the operator's edit.
		if d.Settings.Topology.Pops[index].IsDeclared {
			delete(peakByPop, index)
		}
		if pop.Health == PopHealthy {
			finding := d.checkReportingPop(pop, peakByPop[index])
			if finding != nil && finding.isMeasuredPopFault() {
				d.checkSuspicion(pop, finding)
			}
			// A PoP that stays banned is not healthy, even if it had too few viewers to prove the cause.
			isBanned := pop.IsFailing && d.cluster.Time.Sub(d.popTrends[pop.Name].workingAt) >= MinVolatileDuration
			if finding != nil && finding.Severity != Notice || isStalling(pop.Audience) || isBanned {
				pop.Health = PopDegraded
			}
		}
		for _, kind := range []FindingKind{kindPopFailing, kindPopUnderdelivers} {
			if d.keepUnprovenFinding(kind, pop) && pop.Health == PopHealthy {
				pop.Health = PopDegraded
			}
		}
	}
	if index := slices.IndexFunc(d.findings, func(f Finding) bool { return f.Kind == kindLastMile }); index >= 0 && len(d.unprovenPops) > 0 {
		d.findings[index].Text += "; their downloads also lower the estimated capacity of " + config.FormatNames(d.unprovenPops)
	}
	for _, provider := range d.Settings.Topology.Deployment.Providers {
		if silent := silentByProvider[provider.Name]; len(silent) > 0 {
			headline := "PoPs of " + provider.Name + " are not reporting, and admit no viewer"
			d.addWithMagnitude(float64(len(silent)), Critical, kindPopSilent, provider.Name, "%d of %d %s: %s",
				len(silent), countByProvider[provider.Name], headline, config.FormatNames(listNames(silent))).setMembers(headline, silent...)
		} else {
			d.addForMembers(Notice, kindPopSilent, provider.Name, "Drained PoPs of "+provider.Name+" are not reporting", plannedByProvider[provider.Name])
		}
	}
}

// hasEvidentFinding reports whether the previous view had an open finding of kind about subject, and that was above a notice.
func (d *diagnosis) hasEvidentFinding(kind FindingKind, subject string) bool {
	earlier := d.findOpenFinding(kind, subject)
	return earlier != nil && earlier.Severity != Notice
}

// wasSilentInService reports whether pop fell silent before it was drained. A drain repairs nothing, so that finding stays.
func (d *diagnosis) wasSilentInService(pop *Pop) bool {
	earlier := d.findOpenFinding(kindPopSilent, pop.Provider)
	if earlier == nil || earlier.Severity == Notice {
		return false
	}
	member := earlier.findMember(pop.Name)
	return member != nil && member.ResolvedAt.IsZero()
}

// checkReportingPop adds and returns the finding about pop, if it has one. peak may be nil.
func (d *diagnosis) checkReportingPop(pop *Pop, peak *message.CapacityPeak) *Finding {
	member := Member{Name: pop.Name, Region: pop.Region}
	ofPeak := computeRemainingRatio(pop.CapacityKbps, peak.GetKbps())
	ofReported := 1.0
	recent := d.popTrends[pop.Name]
	// A finding stays open after its evidence has ended, because steering moves the viewers who provide it off the PoP.
	isProbed := pop.ViewerCount >= minActiveViewers && float64(pop.ViewerCount)*pop.MeanBitrateKbps >= minProbedShare*float64(pop.EstimatedCapacityKbps)
	if pop.EstimatedCapacityKbps > 0 && (isProbed && !recent.isSurging || d.isOpen(kindPopUnderdelivers, pop.Name)) {
		ofReported = pop.computeDeliveredRatio()
	}
	// A reported loss of capacity explains why requests fail, and a lost report makes a request look overdue.
	isMeasured := !recent.isSurging && pop.UnmeasuredShare < highUnmeasuredShare
	mayFail := ofPeak >= criticalCapacityRatio && (isMeasured || isStalling(pop.Audience) || d.isOpen(kindPopFailing, pop.Name))
	// The slow downloads of an impaired ISP lower the estimate, and some count as failing.
	hasImpairedISP := d.links.hasImpairment(pop.Region, pop.Provider) || d.links.hasWidePeeringFault(d.cluster.Time, pop.Provider)
	failingShare := recent.computeFailingShare()
	failingHeadline := "Requests to PoPs of " + pop.Provider + " fail"
	severity := Notice
	switch {
	case mayFail && pop.IsFailing:
		severity = Critical
		evidence := "most requests to it fail"
		if pop.failingCount == 0 {
			evidence = "too few requests have succeeded since its failure"
		}
		text := pop.Name + " reports to its pop-agent, but " + evidence
		if isDeclared := pop.LoadKbps == nil; isDeclared && pop.failingCount == 0 {
			text = pop.Name + " gets no viewers, because its probe_url fails or " + evidence
		} else if isDeclared {
			text = pop.Name + " gets no viewers, because " + evidence
		}
		d.addWithMagnitude(1+pop.failingCount, severity, kindPopFailing, pop.Name, "%s", text).
			setMembers(failingHeadline, member)
	case mayFail && d.isPartlyFailing(pop) && ofReported >= criticalCapacityRatio && !hasImpairedISP:
		severity = Warning
		member.Since = recent.elevatedSince
		d.addWithMagnitude(failingShare, severity, kindPopFailing, pop.Name, "About %.0f%% of the requests to %s fail or hang", 100*failingShare, pop.Name).
			setMembers(failingHeadline, member)
	case ofPeak < criticalCapacityRatio || ofPeak < min(lowCapacityRatio, ofReported):
		// Other tenants' load can halve a single report.
		if ofPeak < criticalCapacityRatio && pop.ReportedAt.Sub(toTime(peak.IntactAtMs)) >= minLossDuration {
			severity = Critical
			member.Since = toTime(peak.IntactAtMs)
		}
		d.addWithMagnitude(1-ofPeak, severity, kindPopCapacityLost, pop.Name, "%s reports %.0f%% of its earlier capacity", pop.Name, 100*ofPeak).
			setMembers("PoPs of "+pop.Provider+" report a loss of capacity", member)
	case ofReported < lowCapacityRatio && d.links.hasImpairment(pop.Region, "") && !d.hasEvidentFinding(kindPopUnderdelivers, pop.Name):
		d.unprovenPops = append(d.unprovenPops, pop.Name)
		return nil
	case ofReported < lowCapacityRatio:
		if !d.isOpen(kindPopUnderdelivers, pop.Name) {
			member.Since = recent.fallingSince
		}
		if ofReported < criticalCapacityRatio && !hasImpairedISP {
			severity = Critical
		}
		d.addWithMagnitude(1-ofReported, severity, kindPopUnderdelivers, pop.Name, "%s delivers about %.0f%% of the capacity that it reports",
			pop.Name, 100*ofReported).setMembers("PoPs of "+pop.Provider+" deliver less than the capacity that they report", member)
	default:
		return nil
	}
	return &d.findings[len(d.findings)-1]
}

// isPartlyFailing needs less evidence of a PoP that has the finding already, or whose provider has it at several PoPs.
// Otherwise it needs more during congestion, which also makes requests overdue.
func (d *diagnosis) isPartlyFailing(pop *Pop) bool {
	recent := d.popTrends[pop.Name]
	// A gate holds the requests of arrivals while its PoP admits nobody, as after a pop-agent's restart.
	mayHoldArrivals := pop.hasGate && pop.advertProblem != "" && !d.hasEvidentFinding(kindPopFailing, pop.Name)
	if recent.elevatedSince.IsZero() || mayHoldArrivals {
		return false
	}
	failingPopCount := 0
	for _, other := range d.cluster.Pops {
		if other.Provider == pop.Provider && d.isOpen(kindPopFailing, other.Name) {
			failingPopCount++
		}
	}
	evidence := min(recent.computeFailingShare()/highFailingShare, recent.failingCount/minFailingPerSecond)
	requiredEvidence := 1.0
	if failingPopCount >= MinCorrelatedCount {
		requiredEvidence = 0.5
	} else if d.isCongested {
		requiredEvidence = congestionEvidenceFactor
	}
	isBurst := pop.failingCount >= max(1, requiredEvidence)*max(minBurstCount, burstFailingShare*(pop.failingCount+pop.progressCount))
	return isBurst || evidence >= requiredEvidence || d.isOpen(kindPopFailing, pop.Name)
}

// computeRemainingRatio returns 1 if wholeKbps is unknown.
func computeRemainingRatio(kbps, wholeKbps int64) float64 {
	if wholeKbps == 0 {
		return 1
	}
	return float64(kbps) / float64(wholeKbps)
}
