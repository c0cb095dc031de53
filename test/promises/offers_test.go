//go:build extended

package promises

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
)

const (
	offerLifetimeMs = 10_000
	// failoverTimeoutMs is the time without an answer from the pop-agent after which a PoP names the standby.
	failoverTimeoutMs = 5000
	maxReportAgeMs    = 15_000
	maxOfferDelayMs   = 5000
	// declaredPop reports only its meter, if it has no gate.
	declaredPop = 4
)

// popReporter is the state of one PoP that sends offers. The world's mutex guards it.
type popReporter struct {
	pop int
	// answeredMs has the time of the last answer of the pop-agent, and then of the standby.
	answeredMs  [2]int64
	usesStandby bool
	// readings has one meter reading per report.
	readings []meterReading
}

type meterReading struct{ timeMs, bitCount int64 }

type queuedReport struct {
	fields     map[string]any
	offerIndex int
	// deliveryMs is the earliest time at which the report is sent.
	timeMs, deliveryMs int64
}

// listAgents returns the pop-agent of pop, and then its standby.
func listAgents(pop int) []string { return []string{agentNames[pop%2], agentNames[1-pop%2]} }

// runOfferingPop makes an offer each second. During incidents the headroom jumps, a tenth of the copies are lost, and
// the others are up to maxOfferDelayMs late.
func (w *world) runOfferingPop(ctx context.Context, client *http.Client, pop int, random *rand.Rand) {
	var senders sync.WaitGroup
	defer senders.Wait()
	reporter := &popReporter{pop: pop, readings: []meterReading{{}}}
	var queues [2]chan queuedReport
	for agentIndex := range queues {
		queues[agentIndex] = make(chan queuedReport, 1<<12)
		defer close(queues[agentIndex])
		senders.Go(func() {
			for report := range queues[agentIndex] {
				w.deliverOffer(ctx, client, reporter, agentIndex, report)
			}
		})
	}
	current := offer{Pop: pop, EffectiveMs: noTime}
	for sleepFor(ctx, 700+random.Int64N(600)) {
		w.Lock()
		current.TimeMs = w.getTimeMs()
		if !w.hasIncidents {
			current.Headroom = w.computeHeadroom(pop)
			current.HeadroomKbps = current.Headroom * cmp.Or(w.record.Field.ArrivalKbps, 3000)
		} else if random.IntN(10) == 0 {
			current.Headroom = []int64{0, 5, 10, 25, 25, 50, 50, 100}[random.IntN(8)] * int64(w.audienceCount) / 1000
			current.HeadroomKbps = current.Headroom * []int64{700, 2000, 6000}[random.IntN(3)]
		}
		report := w.buildOfferReport(reporter, current)
		for _, queue := range queues {
			if w.hasIncidents {
				report.deliveryMs = report.timeMs + random.Int64N(1+random.Int64N(maxOfferDelayMs))
			}
			if !w.hasIncidents || random.IntN(10) != 0 {
				queue <- report
			}
		}
		w.Unlock()
	}
}

// computeHeadroom returns the arrivals that pop offers outside incidents.
func (w *world) computeHeadroom(pop int) int64 {
	if isPremium(pop) || w.isHeadroomLow {
		return int64(w.audienceCount / 50)
	}
	return int64(w.audienceCount / 10)
}

func (w *world) buildOfferReport(reporter *popReporter, current offer) queuedReport {
	pop := reporter.pop
	originMs := w.origin.UnixMilli()
	previous := reporter.readings[len(reporter.readings)-1]
	earlier := reporter.readings[max(0, len(reporter.readings)-4)]
	reporter.readings = append(reporter.readings, meterReading{timeMs: current.TimeMs, bitCount: w.servedBits[pop]})
	fields := map[string]any{"pop": pops[pop].Name, "at_ms": originMs + current.TimeMs}
	metered := reporter.readings[0]
	for _, reading := range reporter.readings {
		if reading.timeMs <= current.TimeMs-w.record.Field.MeterDelaysMs[pops[pop].Provider] {
			metered = reading
		}
	}
	fields["cumulative_bytes"] = (metered.bitCount + 7) / 8
	fields["metered_at_ms"] = originMs + metered.timeMs
	report := queuedReport{fields: fields, offerIndex: len(w.record.Offers), timeMs: current.TimeMs}
	if w.record.isDeclared(pop) {
		return report
	}
	w.record.Offers = append(w.record.Offers, current)
	fields["previous_at_ms"] = originMs + previous.timeMs
	fields["valid_for_ms"] = offerLifetimeMs
	fields["capacity_kbps"] = w.audienceCount * 3000
	fields["load_kbps"] = (w.servedBits[pop] - earlier.bitCount) / (current.TimeMs - earlier.timeMs)
	fields["headroom"] = current.Headroom
	fields["headroom_kbps"] = current.HeadroomKbps
	fields["use_standby"] = reporter.usesStandby
	return report
}

// deliverOffer retries report until it is maxReportAgeMs old, and records the acknowledgement.
func (w *world) deliverOffer(ctx context.Context, client *http.Client, reporter *popReporter, agentIndex int, report queuedReport) {
	agentURL := w.publicURLs[listAgents(reporter.pop)[agentIndex]] + "/v1/pop-reports"
	for waitMs := report.deliveryMs - w.getTimeMs(); sleepFor(ctx, waitMs) && w.getTimeMs() < report.timeMs+maxReportAgeMs; waitMs = 100 {
		var reply struct {
			Acknowledged []struct {
				EffectiveAtMs int64 `json:"effective_at_ms"`
			}
		}
		if sendJSON(ctx, client, http.MethodPost, agentURL, map[string]any{"reports": []any{report.fields}}, &reply) != nil {
			continue
		}
		w.update(func() {
			reporter.recordAnswer(agentIndex, report.fields["use_standby"] == true, w.getTimeMs())
			for _, acknowledgement := range reply.Acknowledged {
				w.record.Offers[report.offerIndex].EffectiveMs = acknowledgement.EffectiveAtMs - w.origin.UnixMilli()
			}
		})
		return
	}
}

func (p *popReporter) recordAnswer(agentIndex int, namedStandby bool, nowMs int64) {
	p.answeredMs[agentIndex] = nowMs
	if agentIndex == 0 && namedStandby {
		p.usesStandby = false
	} else if p.answeredMs[1] > p.answeredMs[0]+failoverTimeoutMs {
		p.usesStandby = true
	}
}

// logDownload adds d to the CDN's log, unless its cohort's measurements are withheld. The line is a measurement.
func (w *world) logDownload(p *fieldPlayer, d download) {
	e := w.beginExchange(p.viewer, d.ServedMs)
	if e.MeasuredMs != e.SentMs {
		return
	}
	w.record.Exchanges = append(w.record.Exchanges, e)
	w.logLines = fmt.Appendf(w.logLines, `{"time":%.3f,"pop":%q,"token":%q,"status":200,"kbps":%d,"bytes":%d}`+"\n",
		float64(w.origin.UnixMilli()+d.ServedMs)/1000, pops[d.Pop].Name, p.token, ladderKbps[d.Rung], d.BilledBits/8)
}

// runLogShipper posts the new log lines to every edge once a second.
func (w *world) runLogShipper(ctx context.Context, client *http.Client) {
	var senders sync.WaitGroup
	defer senders.Wait()
	for sleepFor(ctx, 1000) {
		w.Lock()
		lines := w.logLines
		w.logLines = nil
		w.Unlock()
		for _, name := range w.popEdgeNames {
			senders.Go(func() {
				// An edge that is down loses the lines.
				_, _ = sendRequest(ctx, client, http.MethodPost, w.publicURLs[name]+"/v1/cdn-logs?replicated=true", bytes.NewReader(lines))
			})
		}
	}
}
