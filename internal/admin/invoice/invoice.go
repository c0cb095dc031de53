// Package invoice prices the metered usage of a billing month by the providers' contracts.
package invoice

import (
	"cmp"
	"fmt"
	"math"
	"slices"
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
	SettingsVersion uint64    `json:"settings_version" doc:"A version with the last contract of the month, which applies. It is 0 before the first version."`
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
func (m Month) findBounds(terms []settings.InvoiceTerms) (start, end time.Time) {
	var bounds [3]time.Time
	year, month, _ := m.Instant.UTC().Date()
	for index := range bounds {
		first := time.Date(year, month+time.Month(index-1), 1, 0, 0, 0, 0, time.UTC)
		later := terms[findTermsBefore(terms, first):]
		existing := later[slices.IndexFunc(later, func(t settings.InvoiceTerms) bool { return t.Provider != nil })]
		bounds[index], _ = existing.Provider.Contract.GetBillingMonth(first.Year(), first.Month())
	}
	if m.IsCurrent && m.Instant.Before(bounds[1]) {
		return bounds[0], bounds[1]
	}
	return bounds[1], bounds[2]
}

// findTermsBefore returns the index of the terms that were in force just before instant.
func findTermsBefore(terms []settings.InvoiceTerms, instant time.Time) int {
	return slices.IndexFunc(terms, func(t settings.InvoiceTerms) bool { return t.Until.IsZero() || !t.Until.Before(instant) })
}

// List returns the invoice of each provider of current. periods include the month's.
func List(current *settings.Settings, periods []*message.SpendPeriod, month Month) []Invoice {
	var invoices []Invoice
	for index, provider := range current.Topology.Deployment.Providers {
		terms := current.ListInvoiceTerms(index)
		invoice := Invoice{Provider: provider.Name}
		invoice.MonthStart, invoice.MonthEnd = month.findBounds(terms)
		last := findTermsBefore(terms, invoice.MonthEnd)
		applied := cmp.Or(terms[last].Provider, &config.Provider{})
		invoice.SettingsVersion = terms[last].Version
		used := sumUsage(periods, index, invoice.MonthStart, invoice.MonthEnd)
		used.hasOtherFee = slices.ContainsFunc(terms[findTermsBefore(terms, invoice.MonthStart):last], func(t settings.InvoiceTerms) bool {
			return t.Provider != nil && t.Provider.Contract.PricePer10kRequests != applied.Contract.PricePer10kRequests
		})
		invoice.addUsage(applied, used)
		invoices = append(invoices, invoice)
	}
	return invoices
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
