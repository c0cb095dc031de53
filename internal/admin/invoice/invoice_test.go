package invoice

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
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

func TestPastMonthKeepsItsContract(t *testing.T) {
	deployment, err := config.Load("../../config/testdata/deployment.yaml")
	require.NoError(t, err)
	getMillis := func(month time.Month, day int) int64 {
		return time.Date(2030, month, day, 0, 0, 0, 0, time.UTC).UnixMilli()
	}
	var versions []*message.Settings
	for index, changedAtMs := range []int64{getMillis(time.May, 1), getMillis(time.July, 15)} {
		deployment.Providers[0].Contract = config.Contract{BillingDay: 15, Commitment: config.Commitment{GB: 1, Dollars: float64(100 * (index + 1))}}
		data, err := deployment.Marshal()
		require.NoError(t, err)
		versions = append(versions, &message.Settings{Version: uint64(index + 1), ChangedAtMs: changedAtMs, DeploymentYaml: data})
	}
	periods := []*message.SpendPeriod{
		{FromMs: getMillis(time.July, 14), ProviderBytes: []int64{501e9, 1e9}, ProviderMicros: []int64{1e6, 7e6}},
		{FromMs: getMillis(time.July, 15), ProviderBytes: []int64{1001e9}, ProviderMicros: []int64{2e6}},
	}
	for month, expected := range map[time.Month][2]float64{time.June: {101, 0}, time.July: {202, 7}} {
		invoices, err := List(versions, periods, Month{Instant: time.Date(2030, month, 1, 0, 0, 0, 0, time.UTC)})
		require.NoError(t, err)
		if [2]float64{invoices[0].Dollars, invoices[1].Dollars} != expected {
			t.Errorf("%v has the invoices %+v, expected the totals %v", month, invoices, expected)
		}
	}
}

func TestChangedFeeRepricesNoEarlierRequest(t *testing.T) {
	deployment, err := config.Load("../../config/testdata/deployment.yaml")
	require.NoError(t, err)
	june := time.Date(2030, time.June, 1, 0, 0, 0, 0, time.UTC)
	var versions []*message.Settings
	for index, changedAt := range []time.Time{june.AddDate(0, -1, 0), june.AddDate(0, 0, 20)} {
		deployment.Providers[0].Contract = config.Contract{PricePer10kRequests: 0.01 * float64(index+1)}
		data, err := deployment.Marshal()
		require.NoError(t, err)
		versions = append(versions, &message.Settings{Version: uint64(index + 1), ChangedAtMs: changedAt.UnixMilli(), DeploymentYaml: data})
	}
	// Each month has $2 of bytes, and 5 million requests.
	periods := []*message.SpendPeriod{
		{FromMs: june.UnixMilli(), ProviderBytes: []int64{1e12}, ProviderRequests: []int64{5e6}, ProviderMicros: []int64{7e6}},
		{FromMs: june.AddDate(0, 1, 0).UnixMilli(), ProviderBytes: []int64{1e12}, ProviderRequests: []int64{5e6}, ProviderMicros: []int64{12e6}},
	}
	for month, expected := range map[time.Month][]float64{time.June: {7}, time.July: {2, 10}} {
		invoices, err := List(versions, periods, Month{Instant: time.Date(2030, month, 1, 0, 0, 0, 0, time.UTC)})
		require.NoError(t, err)
		if !slices.EqualFunc(invoices[0].Lines, expected, func(line Line, dollars float64) bool { return line.Dollars == dollars }) {
			t.Errorf("%v has the lines %+v, expected the amounts %v", month, invoices[0].Lines, expected)
		}
	}
}

func TestEachDayIsOnOneInvoiceWhateverChangesTheBillingDay(t *testing.T) {
	deployment, err := config.Load("../../config/testdata/deployment.yaml")
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 1))
	january := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	var versions []*message.Settings
	var previous Invoice
	for changedAt := january; changedAt.Year() == 2030; changedAt = changedAt.AddDate(0, 0, 1+random.IntN(40)) {
		deployment.Providers[0].Contract = config.Contract{BillingDay: 1 + random.IntN(28)}
		data, err := deployment.Marshal()
		require.NoError(t, err)
		versions = append(versions, &message.Settings{Version: uint64(len(versions) + 1), ChangedAtMs: changedAt.UnixMilli(), DeploymentYaml: data})
		invoices, err := List(versions, nil, Month{Instant: changedAt, IsCurrent: true})
		require.NoError(t, err)
		if current := invoices[0]; changedAt.Before(current.MonthStart) || !changedAt.Before(current.MonthEnd) {
			t.Errorf("the current month on %v is %+v", changedAt, current)
		}
	}
	for month := range 13 {
		invoices, err := List(versions, nil, Month{Instant: january.AddDate(0, month, 0)})
		require.NoError(t, err)
		if month > 0 && !invoices[0].MonthStart.Equal(previous.MonthEnd) {
			t.Errorf("%+v follows %+v", invoices[0], previous)
		}
		previous = invoices[0]
	}
}
