// Package invoice prices the metered usage of a billing month by the providers' contracts.
package invoice

import (
	"fmt"
	"math"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
)

const bytesPerGB = 1e9

// Invoice is what one provider bills for one billing month, as far as its meters and logs have arrived.
type Invoice struct {
	Provider        string    `json:"provider"`
	MonthStart      time.Time `json:"month_start"`
	MonthEnd        time.Time `json:"month_end"`
	SettingsVersion uint64    `json:"settings_version" doc:"The version whose contract applies: the last of the month, or the oldest that is retained."`
	Lines           []Line    `json:"lines" nullable:"false"`
	Dollars         float64   `json:"dollars" doc:"The sum of the lines, rounded to the cent."`
}

// Line is one item of an Invoice.
type Line struct {
	Item     string  `json:"item"`
	Quantity float64 `json:"quantity"`
	Unit     string  `json:"unit" enum:"GB,requests"`
	Dollars  float64 `json:"dollars"`
}

// Month selects a billing month of each provider.
type Month struct {
	Instant time.Time
	// IsCurrent selects the billing month that contains Instant, instead of the one that starts in its calendar month.
	IsCurrent bool
}

// findBounds takes each bound from the billing_day at the start of its calendar month. So the months are adjacent, and a change
// leaves each month that has ended as it was.
func (m Month) findBounds(findContract func(time.Time) (*config.Contract, error)) (start, end time.Time, err error) {
	var bounds [3]time.Time
	year, month, _ := m.Instant.UTC().Date()
	for index := range bounds {
		first := time.Date(year, month+time.Month(index-1), 1, 0, 0, 0, 0, time.UTC)
		contract, err := findContract(first)
		if err != nil {
			return start, end, err
		}
		bounds[index], _ = contract.GetBillingMonth(first.Year(), first.Month())
	}
	if m.IsCurrent && m.Instant.Before(bounds[1]) {
		return bounds[0], bounds[1], nil
	}
	return bounds[1], bounds[2], nil
}

// List returns the invoice of each provider that existed in month. versions are those of settings.History.Snapshot, and periods
// include the month's.
func List(versions []*message.Settings, periods []*message.SpendPeriod, month Month) ([]Invoice, error) {
	decodedByVersion := map[uint64]*settings.Settings{}
	decodeVersion := func(number uint64) (decoded *settings.Settings, err error) {
		if decoded = decodedByVersion[number]; decoded == nil {
			decoded, err = settings.Decode(settings.FindVersion(versions, number))
			decodedByVersion[number] = decoded
		}
		return decoded, err
	}
	current, err := decodeVersion(versions[len(versions)-1].Version)
	if err != nil {
		return nil, err
	}
	invoices := []Invoice{}
	for index, provider := range current.Topology.Deployment.Providers {
		// findContract returns the provider's contract before instant, or else its first.
		findContract := func(instant time.Time) (*config.Contract, error) {
			for _, number := range listMonthVersions(versions, instant, time.UnixMilli(math.MaxInt64)) {
				decoded, err := decodeVersion(number)
				if err != nil {
					return nil, err
				}
				if providers := decoded.Topology.Deployment.Providers; index < len(providers) {
					return &providers[index].Contract, nil
				}
			}
			return &provider.Contract, nil
		}
		start, end, err := month.findBounds(findContract)
		if err != nil {
			return nil, err
		}
		number := listMonthVersions(versions, end, end)[0]
		applied, err := decodeVersion(number)
		if err != nil {
			return nil, err
		}
		if providers := applied.Topology.Deployment.Providers; index < len(providers) {
			invoice := Invoice{Provider: provider.Name, MonthStart: start, MonthEnd: end, SettingsVersion: number}
			used := sumUsage(periods, index, invoice.MonthStart, invoice.MonthEnd)
			for _, version := range listMonthVersions(versions, invoice.MonthStart, invoice.MonthEnd) {
				other, err := decodeVersion(version)
				if err != nil {
					return nil, err
				}
				others := other.Topology.Deployment.Providers
				used.hasOtherFee = used.hasOtherFee || index < len(others) && others[index].Contract.PricePer10kRequests != providers[index].Contract.PricePer10kRequests
			}
			invoice.addUsage(&providers[index], used)
			invoices = append(invoices, invoice)
		}
	}
	return invoices, nil
}

// listMonthVersions returns the number of the deployment that was in force before start, or else the oldest, and those of its changes before end.
func listMonthVersions(versions []*message.Settings, start, end time.Time) []uint64 {
	numbers := []uint64{versions[0].Version}
	for _, version := range versions {
		switch {
		case version.DeploymentYaml == nil:
		case version.ChangedAtMs < start.UnixMilli():
			numbers[0] = version.Version
		case version.ChangedAtMs < end.UnixMilli():
			numbers = append(numbers, version.Version)
		}
	}
	return numbers
}

// usage is one provider's part of some SpendPeriods. cost is what it has counted toward the cap.
type usage struct {
	byteCount, requestCount int64
	cost                    money.Micros
	// hasOtherFee means that some requests counted at another fee than the month's last, so cost cannot be divided.
	hasOtherFee bool
}

func sumUsage(periods []*message.SpendPeriod, provider int, from, until time.Time) (total usage) {
	getValue := func(values []int64) int64 {
		if provider < len(values) {
			return values[provider]
		}
		return 0
	}
	for _, period := range periods {
		if period.FromMs >= from.UnixMilli() && period.FromMs < until.UnixMilli() {
			total.byteCount += getValue(period.ProviderBytes)
			total.requestCount += getValue(period.ProviderRequests)
			total.cost += money.Micros(getValue(period.ProviderMicros))
		}
	}
	return total
}

func (i *Invoice) addUsage(provider *config.Provider, used usage) {
	fees := topology.GetRequestPrice(&provider.Contract).CostOf(used.requestCount)
	usedGB, price := float64(used.byteCount)/bytesPerGB, provider.Contract.PricePer10kRequests
	switch {
	case provider.Contract.HasVolumePrices():
		i.addVolume(provider, usedGB)
	case used.hasOtherFee:
		i.Lines, price = append(i.Lines, Line{"traffic and requests, whose fee changed in the month", usedGB, "GB", used.cost.Dollars()}), 0
	default:
		i.Lines = append(i.Lines, Line{"traffic at its PoPs' prices", usedGB, "GB", (used.cost - fees).Dollars()})
	}
	if price > 0 {
		i.Lines = append(i.Lines, Line{fmt.Sprintf("requests at $%.6f per 10,000", price), float64(used.requestCount), "requests", fees.Dollars()})
	}
	var total money.Micros
	for _, line := range i.Lines {
		total += money.FromDollars(line.Dollars)
	}
	i.Dollars = math.Round(float64(total)/1e4) / 100
}

// addVolume adds the commitment, and each price that usedGB reaches.
func (i *Invoice) addVolume(provider *config.Provider, usedGB float64) {
	commitment := provider.Contract.Commitment
	if commitment.GB > 0 {
		i.Lines = append(i.Lines, Line{fmt.Sprintf("commitment of %.12g GB", commitment.GB), min(usedGB, commitment.GB), "GB", commitment.Dollars})
	}
	tiers := append([]config.VolumeTier{{FromGB: commitment.GB, PricePerGB: provider.PricePerGB}}, provider.Contract.VolumeTiers...)
	for index, tier := range tiers {
		untilGB := usedGB
		if index+1 < len(tiers) {
			untilGB = min(usedGB, tiers[index+1].FromGB)
		}
		if volumeGB := untilGB - tier.FromGB; volumeGB > 0 || len(i.Lines) == 0 {
			item := fmt.Sprintf("traffic from %.12g GB at $%.6f", tier.FromGB, tier.PricePerGB)
			i.Lines = append(i.Lines, Line{item, volumeGB, "GB", money.FromDollars(volumeGB * tier.PricePerGB).Dollars()})
		}
	}
}
