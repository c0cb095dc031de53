package plant

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestLogNormalSeriesHasItsMeanSigmaAndCorrelation(t *testing.T) {
	const (
		count = 100_000
		sigma = 0.25
	)
	var sum, squareSum, productSum, previous float64
	for _, factor := range drawLogNormalSeries(newRandom(1, 0, 0), count, sigma, 0.8) {
		deviation := math.Log(float64(factor)) + sigma*sigma/2
		sum += float64(factor)
		squareSum += deviation * deviation
		productSum += deviation * previous
		previous = deviation
	}
	requireBetween(t, "mean", sum/count, 0.99, 1.01)
	requireBetween(t, "sigma", math.Sqrt(squareSum/count), 0.245, 0.255)
	requireBetween(t, "correlation", productSum/squareSum, 0.79, 0.81)
}

func TestFieldWorldVariesSegmentsAndCapacityAroundTheirNominalValues(t *testing.T) {
	f := newFieldViewer(t, "preset: field", "duration: 2h")
	requireEqual(t, "smallest segment", slices.Min(f.world.segmentFactors), 0.5)
	requireEqual(t, "largest segment", slices.Max(f.world.segmentFactors), 1.6)
	pop := &f.world.Pops[0]
	var ratios []float64
	sum := 0.0
	for at := time.Duration(0); at < 2*time.Hour; at += time.Second {
		ratios = append(ratios, pop.ComputeState(at).ReportedKbps/pop.CapacityKbps)
		sum += ratios[len(ratios)-1]
	}
	requireBetween(t, "mean capacity", sum/float64(len(ratios)), 0.98, 1.02)
	requireBetween(t, "lowest capacity", slices.Min(ratios), 0.5, 0.85)
}

// collectPopReports returns the reports of PoP 0 in the given number of seconds, and the delay of each.
func (f *fieldFixture) collectPopReports(seconds clock.Millis) (reports []telemetry.PopReport, delays []clock.Millis) {
	for at := clock.Millis(0); at < seconds*clock.Second; at += StepMs {
		for _, r := range f.pops[0].AppendReports(nil, at) {
			reports = append(reports, r)
			delays = append(delays, origin+at-r.At)
		}
		f.runUntil((at + StepMs).Duration())
	}
	return reports, delays
}

func TestBasicPopResendsLostReportsInOrder(t *testing.T) {
	reports, delays := newFieldViewer(t, "integrations: [basic], report_loss: 0.2, report_delay: 500ms", "").collectPopReports(300)
	requireBetween(t, "reports", float64(len(reports)), 296, 300)
	requireBetween(t, "longest delay", float64(slices.Max(delays)), 1000, 9000)
	for index, r := range reports[1:] {
		requireEqual(t, "previous report", r.PreviousAt, reports[index].At)
		requireEqual(t, "advert", [3]int64{r.Headroom, r.HeadroomKbps, int64(r.ValidFor)}, [3]int64{25, 0, 0})
	}
}

func TestManagedPopOffersBitrateAndLosesReports(t *testing.T) {
	reports, _ := newFieldViewer(t, "integrations: [managed], report_loss: 0.2", "").collectPopReports(300)
	requireBetween(t, "reports", float64(len(reports)), 220, 260)
	last := reports[len(reports)-1]
	requireEqual(t, "advert", [4]int64{last.LoadKbps, last.Headroom, last.HeadroomKbps, int64(last.ValidFor)}, [4]int64{3000, 112_500 / 365, 112_500, 10_000})
	reports, _ = newFieldViewer(t, "integrations: [managed], disable_advert_fields: true", "").collectPopReports(2)
	requireEqual(t, "lifetime without the advert fields", reports[0].ValidFor, 0)
}

func TestCommercialPopDeclaresHeadroomAndMetersLate(t *testing.T) {
	f := newFieldViewer(t, "integrations: [commercial]", "")
	reports, _ := f.collectPopReports(81)
	last := reports[len(reports)-1]
	requireEqual(t, "meter only", last.IsMeterOnly, true)
	requireEqual(t, "meter lag", last.At-last.MeteredAt, clock.Minute)
	requireBetween(t, "metered seconds", float64(last.CumulativeBytes)/375_000, 18, 22)
	adverts := f.listRecords(history.TypeAdvert)
	requireEqual(t, "adverts", len(adverts), 1)
	requireEqual(t, "headroom", [2]int64{adverts[0].Headroom, *adverts[0].HeadroomKbps}, [2]int64{112_500 / 365, 112_500})
}

func TestHistoryHasTheOffersInForce(t *testing.T) {
	f := newFieldViewer(t, "integrations: [managed]", "")
	for _, step := range []struct{ at, effectiveAt clock.Millis }{{0, 5000}, {2000, 6000}, {1000, 6000}, {20_000, 21_000}} {
		offered := telemetry.PopReport{At: origin + step.at, ValidFor: 10_000, Headroom: 1 + int64(step.at/1000)}
		f.Acknowledge(offered, telemetry.AdvertAck{EffectiveAt: origin + step.effectiveAt})
	}
	f.Acknowledge(telemetry.PopReport{At: origin + 3000, ValidFor: 10_000, Headroom: 99}, telemetry.AdvertAck{})
	f.Finish()
	actual := ""
	for _, advert := range f.listRecords(history.TypeAdvert) {
		actual += fmt.Sprintf("%d at %d; ", advert.Headroom, advert.TimeMs)
	}
	requireEqual(t, "adverts", actual, "1 at 1000; 3 at 2000; 0 at 8000; 21 at 17000; 0 at 26000; ")
}

func TestOfferWhoseAnswerWasLostStandsUntilALaterOneTakesEffect(t *testing.T) {
	f := newFieldViewer(t, "integrations: [managed]", "")
	buildOffer := func(at clock.Millis, headroom int64) telemetry.PopReport {
		return telemetry.PopReport{At: origin + at, ValidFor: 10_000, Headroom: headroom}
	}
	f.Acknowledge(buildOffer(4000, 5), telemetry.AdvertAck{EffectiveAt: origin + 4000})
	for range 2 {
		f.pops[0].RecordLostAnswer(buildOffer(5000, 100))
		f.pops[0].RecordLostAnswer(buildOffer(6000, 1))
		f.pops[0].RecordLostAnswer(buildOffer(7000, 200))
	}
	// The answer to a retry replaces the doubt.
	f.Acknowledge(buildOffer(7000, 200), telemetry.AdvertAck{EffectiveAt: origin + 10_000})
	f.Acknowledge(buildOffer(8000, 2), telemetry.AdvertAck{EffectiveAt: origin + 11_000})
	f.pops[0].RecordLostAnswer(buildOffer(9000, 3))
	f.Finish()
	actual := ""
	for _, advert := range f.listRecords(history.TypeAdvert) {
		actual += fmt.Sprintf("%d at %d; ", advert.Headroom, advert.TimeMs+int64(advertNotice))
	}
	requireEqual(t, "adverts", actual, "5 at 4000; 100 at 5000; 100 at 6000; 100 at 9000; 200 at 10000; 3 at 11000; 3 at 18000; 0 at 19000; ")
}

func TestHistoryHasAnOfferWhoseAnswerWasOvertaken(t *testing.T) {
	f := newFieldViewer(t, "integrations: [managed]", "")
	for _, at := range []clock.Millis{8000, 14_000, 0, 16_000} {
		f.Acknowledge(telemetry.PopReport{At: origin + at, ValidFor: 10_000, Headroom: 1 + int64(at/1000)}, telemetry.AdvertAck{EffectiveAt: origin + at + 4000})
	}
	f.Finish()
	actual := ""
	for _, advert := range f.listRecords(history.TypeAdvert) {
		actual += fmt.Sprintf("%d at %d; ", advert.Headroom, advert.TimeMs)
	}
	requireEqual(t, "adverts", actual, "1 at 0; 0 at 6000; 9 at 8000; 15 at 14000; 17 at 16000; 0 at 22000; ")
}
