package settings

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	day = 24 * clock.Hour
	// contractRetention covers the spend history, and the longest billing month before it.
	contractRetention = (400 + 62) * day
)

// InvoiceTerms is a provider as an invoice needs it, for one period of time.
type InvoiceTerms struct {
	// Provider is nil if it did not exist yet.
	Provider *config.Provider
	// Until is the end of the period, or the zero time for the present terms.
	Until time.Time
	// Version is the last settings version of the period.
	Version uint64
}

// ListInvoiceTerms returns the terms of the provider with index, oldest first. Of several on one day, some may be missing that
// have the fee of the one before.
func (s *Settings) ListInvoiceTerms(index int) (terms []InvoiceTerms) {
	for _, former := range s.listFormerContracts() {
		if int(former.Provider) == index {
			terms = append(terms, InvoiceTerms{decodeContract(former.Contract), clock.Millis(former.UntilMs).Time(), former.Version})
		}
	}
	return append(terms, InvoiceTerms{Provider: &s.Topology.Deployment.Providers[index], Version: s.Version})
}

// listFormerContracts returns a new list. No provider exists before the first version.
func (s *Settings) listFormerContracts() (former []*message.FormerContract) {
	if s.Version != 1 {
		return slices.Clone(s.encoded.GetFormerContracts())
	}
	for index := range s.Topology.Deployment.Providers {
		former = append(former, &message.FormerContract{Provider: uint32(index), UntilMs: s.encoded.GetChangedAtMs()})
	}
	return former
}

// listFormerContracts returns the recent ones of the base, and those that the draft replaces.
func (d *Draft) listFormerContracts() []*message.FormerContract {
	former := slices.DeleteFunc(d.base.listFormerContracts(), func(entry *message.FormerContract) bool {
		return entry.UntilMs < d.next.ChangedAtMs-int64(contractRetention)
	})
	lastByProvider := map[uint32]*message.FormerContract{}
	for _, entry := range former {
		lastByProvider[entry.Provider] = entry
	}
	for index := range d.Deployment.Providers {
		replaced := &message.FormerContract{Provider: uint32(index), UntilMs: d.next.ChangedAtMs, Version: d.base.Version}
		if providers := d.base.Topology.Deployment.Providers; index < len(providers) {
			replaced.Contract = encodeContract(&providers[index])
		}
		// A billing month ends at midnight, so only the fee matters of a contract that saw none.
		last := lastByProvider[replaced.Provider]
		isTransient := last.GetContract() != nil && last.UntilMs/int64(day) >= replaced.UntilMs/int64(day) &&
			last.Contract.RequestFee == replaced.Contract.GetRequestFee()
		if !isTransient && !proto.Equal(replaced.Contract, encodeContract(&d.Deployment.Providers[index])) {
			former = append(former, replaced)
		}
	}
	return former
}

func encodeContract(provider *config.Provider) *message.InvoicedContract {
	c := &provider.Contract
	encoded := &message.InvoicedContract{
		BillingDay: uint32(c.BillingDay), RequestFee: c.PricePer10kRequests, CommitmentGb: c.Commitment.GB, CommitmentDollars: c.Commitment.Dollars,
	}
	// Any other price is in the spend already.
	if c.HasVolumePrices() {
		encoded.PricePerGb = provider.PricePerGB
	}
	for _, tier := range c.VolumeTiers {
		encoded.Tiers = append(encoded.Tiers, &message.InvoicedTier{FromGb: tier.FromGB, PricePerGb: tier.PricePerGB})
	}
	return encoded
}

func decodeContract(encoded *message.InvoicedContract) *config.Provider {
	if encoded == nil {
		return nil
	}
	provider := &config.Provider{PricePerGB: encoded.PricePerGb, Contract: config.Contract{
		BillingDay: int(encoded.BillingDay), PricePer10kRequests: encoded.RequestFee,
		Commitment: config.Commitment{GB: encoded.CommitmentGb, Dollars: encoded.CommitmentDollars},
	}}
	for _, tier := range encoded.Tiers {
		provider.Contract.VolumeTiers = append(provider.Contract.VolumeTiers, config.VolumeTier{FromGB: tier.FromGb, PricePerGB: tier.PricePerGb})
	}
	return provider
}
