package config

import (
	"cmp"
	"time"

	"kiwara.example/steer/internal/config/yamlfile"
)

const (
	// maxBillingDay is the last day that every month has.
	maxBillingDay      = 28
	maxVolumeTierCount = 32
	// maxVolumeGB keeps a byte count within an int64.
	maxVolumeGB = 1e9
	// maxPricePer10kRequests keeps the sum of all viewers' fees within an int64, and maxFeeRatio, its ratio to a price per GB, the
	// bitrate that costs as much as one viewer's fees within a uint32.
	maxPricePer10kRequests = 1
	maxFeeRatio            = 1000
)

// Contract has a provider's terms beyond its price per GB. The zero value has none.
type Contract struct {
	// BillingDay is the day on which a billing month starts, at 00:00 UTC. 0 means 1.
	BillingDay int `yaml:"billing_day,omitempty"`
	// PricePer10kRequests is in dollars.
	PricePer10kRequests float64    `yaml:"price_per_10k_requests,omitempty"`
	Commitment          Commitment `yaml:"commitment,omitempty,flow"`
	// VolumeTiers is in ascending order of volume. The provider's price applies between the commitment and the first tier.
	VolumeTiers []VolumeTier `yaml:"volume_tiers,omitempty"`
	// MinShare is the provider's least part of all providers' bytes in its billing month.
	MinShare float64 `yaml:"min_share,omitempty"`
	// MaxRateKbps limits the sum of the provider's PoPs. 0 means no limit.
	MaxRateKbps int `yaml:"max_rate_kbps,omitempty"`
}

// Commitment is the first GB of each billing month, which cost Dollars whether or not they are used.
type Commitment struct {
	GB      float64 `yaml:"gb"`
	Dollars float64 `yaml:"dollars"`
}

// VolumeTier is the price of a billing month's bytes beyond the first FromGB.
type VolumeTier struct {
	FromGB     float64 `yaml:"from_gb"`
	PricePerGB float64 `yaml:"price_per_gb"`
}

// HasVolumePrices reports whether the price of a byte on the invoice depends on the month's volume.
func (c *Contract) HasVolumePrices() bool { return c.Commitment.GB > 0 || len(c.VolumeTiers) > 0 }

// GetBillingMonth returns the bounds of the billing month that starts in the given calendar month.
func (c *Contract) GetBillingMonth(year int, month time.Month) (start, end time.Time) {
	start = time.Date(year, month, cmp.Or(c.BillingDay, 1), 0, 0, 0, 0, time.UTC)
	return start, start.AddDate(0, 1, 0)
}

// FindBillingMonth returns the bounds of the billing month that contains instant.
func (c *Contract) FindBillingMonth(instant time.Time) (start, end time.Time) {
	year, month, day := instant.UTC().Date()
	if day < c.BillingDay {
		month--
	}
	return c.GetBillingMonth(year, month)
}

// ValidateContracts adds the mistakes in the providers' contracts to collector, with their paths below parent.
func (d *Deployment) ValidateContracts(collector *yamlfile.Validator, parent string) {
	v := validator{Deployment: d, root: field{parent, collector}}
	v.validateContracts()
}

func (v *validator) validateContracts() {
	var minShareSum float64
	for index, provider := range v.Providers {
		f, contract := v.root.at("providers", index, "contract"), provider.Contract
		requireRange(f.at("billing_day"), cmp.Or(contract.BillingDay, 1), 1, maxBillingDay)
		requireRange(f.at("max_rate_kbps"), contract.MaxRateKbps, 0, maxDeclaredKbps)
		if share := f.at("min_share"); contract.MinShare != 0 && requireRange(share, contract.MinShare, 0, 1) {
			minShareSum += contract.MinShare
			share.require(minShareSum <= 1+1e-9, "brings the sum of the providers' minimum shares to %.4g, which is above 1", minShareSum)
			share.require(contract.MinShare <= cmp.Or(provider.ShareLimit, 1), "%v is above the provider's share_limit of %v", contract.MinShare, provider.ShareLimit)
		}
		if fee := f.at("price_per_10k_requests"); contract.PricePer10kRequests != 0 {
			requireRange(fee, contract.PricePer10kRequests, minDollars, min(maxPricePer10kRequests, maxFeeRatio*provider.PricePerGB))
		}
		validateVolumePrices(f, provider)
	}
	for index, pop := range v.Pops {
		if provider, isDefined := v.providers.indices[pop.Provider]; isDefined && pop.PricePerGB != 0 {
			f, contract := v.root.at("pops", index, "price_per_gb"), &v.Providers[provider].Contract
			f.require(maxFeeRatio*pop.PricePerGB >= contract.PricePer10kRequests, "must be at least 1/%d of its provider's price_per_10k_requests", maxFeeRatio)
			f.require(!contract.HasVolumePrices(),
				"cannot be combined with the commitment or volume_tiers of provider %q, which price all its bytes; list a billing region with other prices as a provider", pop.Provider)
		}
	}
}

func validateVolumePrices(f field, provider Provider) {
	commitment := provider.Contract.Commitment
	if commitment != (Commitment{}) {
		const missing = "is missing or 0, but a commitment needs both gb and dollars"
		for _, part := range []struct {
			key            string
			value, highest float64
		}{{"gb", commitment.GB, maxVolumeGB}, {"dollars", commitment.Dollars, maxCapDollars}} {
			if amount := f.at("commitment", part.key); amount.require(part.value != 0, missing) {
				requireRange(amount, part.value, 0, part.highest)
			}
		}
	}
	f.at("volume_tiers").requireCount(len(provider.Contract.VolumeTiers), 0, maxVolumeTierCount)
	previous := VolumeTier{FromGB: commitment.GB, PricePerGB: provider.PricePerGB}
	for index, tier := range provider.Contract.VolumeTiers {
		from, price := f.at("volume_tiers", index, "from_gb"), f.at("volume_tiers", index, "price_per_gb")
		if requireRange(from, tier.FromGB, 0, maxVolumeGB) {
			from.require(tier.FromGB > previous.FromGB, "%s must be above %s, the start of the previous price; the provider's price_per_gb is the first",
				formatValue(tier.FromGB), formatValue(previous.FromGB))
		}
		if price.require(tier.PricePerGB != 0, "is required, and must be above 0") && requireRange(price, tier.PricePerGB, minDollars, maxPricePerGB) {
			price.require(tier.PricePerGB <= provider.PricePerGB, "%s is above the provider's price_per_gb of %s, at which the cap counts every byte",
				formatValue(tier.PricePerGB), formatValue(provider.PricePerGB))
		}
		previous = tier
	}
}
