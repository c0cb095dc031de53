package invoice

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestVolumeIsPricedTierByTier(t *testing.T) {
	tiers := []config.VolumeTier{{FromGB: 10_000, PricePerGB: 0.08}, {FromGB: 50_000, PricePerGB: 0.06}}
	commitment := config.Commitment{GB: 5000, Dollars: 300}
	for _, test := range []struct {
		commitment      config.Commitment
		usedGB, dollars float64
	}{
		{config.Commitment{}, 0, 0},
		{config.Commitment{}, 10_000, 850},
		{config.Commitment{}, 60_000.1, 850 + 3200 + 600.01},
		{commitment, 0, 300},
		{commitment, 4999, 300},
		{commitment, 12_000, 300 + 425 + 160},
	} {
		var actual Invoice
		provider := &config.Provider{PricePerGB: 0.085, Contract: config.Contract{Commitment: test.commitment, VolumeTiers: tiers}}
		if actual.addUsage(provider, usage{byteCount: int64(test.usedGB * bytesPerGB)}); actual.Dollars != test.dollars {
			t.Errorf("%v GB with the commitment %v give %+v, expected $%v", test.usedGB, test.commitment, actual, test.dollars)
		}
	}
}

// contractHistory has the settings versions of a deployment whose first provider has a contract.
type contractHistory struct {
	t *testing.T
	settings.History
}

func getDate(month time.Month, day int) time.Time {
	return time.Date(2030, month, day, 0, 0, 0, 0, time.UTC)
}

func newContractHistory(t *testing.T, startedAt time.Time, contract config.Contract) *contractHistory {
	deployment, err := config.Load("../../config/testdata/deployment.yaml")
	require.NoError(t, err)
	deployment.Providers[0].Contract = contract
	h := &contractHistory{t: t}
	first, err := settings.NewInitial(deployment).BuildFirstVersion(clock.FromTime(startedAt))
	require.NoError(t, err)
	_, err = h.Apply(first)
	require.NoError(t, err)
	return h
}

func (h *contractHistory) editDeployment(at time.Time, edit func(*config.Deployment)) {
	draft, err := settings.NewDraft(h.GetCurrent(), clock.FromTime(at), "operator", "test")
	require.NoError(h.t, err)
	edit(draft.Deployment)
	next, _, err := draft.Build()
	require.NoError(h.t, err)
	_, err = h.Apply(next)
	require.NoError(h.t, err)
}

func (h *contractHistory) setContract(at time.Time, contract config.Contract) {
	h.editDeployment(at, func(d *config.Deployment) { d.Providers[0].Contract = contract })
}

func TestPastMonthKeepsItsContract(t *testing.T) {
	newContract := func(dollars float64) config.Contract {
		return config.Contract{BillingDay: 15, Commitment: config.Commitment{GB: 1, Dollars: dollars}}
	}
	h := newContractHistory(t, getDate(time.May, 1), newContract(100))
	// These versions displace the first from the history.
	for index := range 70 {
		h.setContract(getDate(time.July, 15).Add(time.Duration(index)*time.Minute), newContract(float64(131+index)))
	}
	periods := []*message.SpendPeriod{
		{FromMs: getDate(time.July, 14).UnixMilli(), ProviderBytes: []int64{501e9, 1e9}, ProviderMicros: []int64{1e6, 7e6}},
		{FromMs: getDate(time.July, 15).UnixMilli(), ProviderBytes: []int64{1001e9}, ProviderMicros: []int64{2e6}},
	}
	for month, expected := range map[time.Month][2]float64{time.March: {0, 0}, time.April: {100, 0}, time.June: {101, 0}, time.July: {202, 7}} {
		if invoices := List(h.GetCurrent(), periods, Month{Instant: getDate(month, 1)}); [2]float64{invoices[0].Dollars, invoices[1].Dollars} != expected {
			t.Errorf("%v has the invoices %+v, expected the totals %v", month, invoices, expected)
		}
	}
	if terms := h.GetCurrent().ListInvoiceTerms(0); len(terms) != 3 {
		t.Errorf("the changes of one day leave the terms %+v, expected 3", terms)
	}
}

func TestChangedFeeRepricesNoEarlierRequest(t *testing.T) {
	h := newContractHistory(t, getDate(time.May, 1), config.Contract{PricePer10kRequests: 0.01})
	h.setContract(getDate(time.June, 21), config.Contract{PricePer10kRequests: 0.02})
	// Each month has $2 of bytes, and 5 million requests.
	periods := []*message.SpendPeriod{
		{FromMs: getDate(time.June, 1).UnixMilli(), ProviderBytes: []int64{1e12}, ProviderRequests: []int64{5e6}, ProviderMicros: []int64{7e6}},
		{FromMs: getDate(time.July, 1).UnixMilli(), ProviderBytes: []int64{1e12}, ProviderRequests: []int64{5e6}, ProviderMicros: []int64{12e6}},
	}
	for month, expected := range map[time.Month][]float64{time.June: {7}, time.July: {2, 10}} {
		invoices := List(h.GetCurrent(), periods, Month{Instant: getDate(month, 1)})
		if !slices.EqualFunc(invoices[0].Lines, expected, func(line Line, dollars float64) bool { return line.Dollars == dollars }) {
			t.Errorf("%v has the lines %+v, expected the amounts %v", month, invoices[0].Lines, expected)
		}
	}
}

func TestEachDayIsOnOneInvoiceWhateverChangesTheBillingDay(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	h := newContractHistory(t, getDate(time.January, 1), config.Contract{})
	for changedAt := getDate(time.January, 2); changedAt.Year() == 2030; changedAt = changedAt.AddDate(0, 0, 1+random.IntN(40)) {
		h.setContract(changedAt, config.Contract{BillingDay: 1 + random.IntN(28)})
		if current := List(h.GetCurrent(), nil, Month{Instant: changedAt, IsCurrent: true})[0]; changedAt.Before(current.MonthStart) || !changedAt.Before(current.MonthEnd) {
			t.Errorf("the current month on %v is %+v", changedAt, current)
		}
	}
	var previous Invoice
	for month := time.January; month <= time.December+1; month++ {
		next := List(h.GetCurrent(), nil, Month{Instant: getDate(month, 1)})[0]
		if month > time.January && !next.MonthStart.Equal(previous.MonthEnd) {
			t.Errorf("%+v follows %+v", next, previous)
		}
		previous = next
	}
}
