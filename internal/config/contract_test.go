package config

import (
	"os"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
)

// parseContracts gives contract to both standard providers of the example, which have the prices 0.002 and 0.0025.
func parseContracts(t *testing.T, contract string, replacements ...string) (*Deployment, error) {
	t.Helper()
	data, err := os.ReadFile("testdata/deployment.yaml")
	require.NoError(t, err)
	replacements = append(replacements, "name: alpha,", "name: alpha, contract: {"+contract+"},", "name: bravo,", "name: bravo, contract: {"+contract+"},")
	return Parse("deployment.yaml", []byte(strings.NewReplacer(replacements...).Replace(string(data))))
}

func TestWrongContractNamesItsField(t *testing.T) {
	for contract, expected := range map[string]string{
		"billing_day: 31":                    "providers[0].contract.billing_day: 31 is outside the range 1 to 28",
		"min_share: 30":                      "providers[0].contract.min_share: 30 is outside",
		"min_share: 30%":                     "providers[0].contract.min_share",
		"min_share: 0.55":                    "providers[1].contract.min_share: brings the sum",
		"min_share: 0.7":                     "providers[1].contract.min_share: 0.7 is above the provider's share_limit",
		"price_per_10k_requests: 75":         "providers[0].contract.price_per_10k_requests: 75 is outside",
		"max_rate_kbps: -1":                  "providers[0].contract.max_rate_kbps",
		"minimum_share: 0.3":                 "minimum_share",
		"commitment: {gb: 100}":              "providers[0].contract.commitment.dollars: is missing",
		"commitment: {dollars: 100}":         "providers[0].contract.commitment.gb: is missing",
		"commitment: {gb: .nan, dollars: 1}": "providers[0].contract.commitment.gb",

		"volume_tiers: [{from_gb: 0, price_per_gb: 0.001}]":                                    "providers[0].contract.volume_tiers[0].from_gb: 0 must be above 0",
		"volume_tiers: [{from_gb: 10}]":                                                        "providers[0].contract.volume_tiers[0].price_per_gb: is required",
		"volume_tiers: [{from_gb: 10, price_per_gb: 0.003}]":                                   "providers[0].contract.volume_tiers[0].price_per_gb: 0.003 is above",
		"volume_tiers: [{from_gb: 9, price_per_gb: 0.001}, {from_gb: 8, price_per_gb: 0.001}]": "providers[0].contract.volume_tiers[1].from_gb: 8 must be above 9",
		"commitment: {gb: 10, dollars: 1}, volume_tiers: [{from_gb: 5, price_per_gb: 0.001}]":  "providers[0].contract.volume_tiers[0].from_gb: 5 must be above 10",
	} {
		if _, err := parseContracts(t, contract); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gives the error %v, expected %q", contract, err, expected)
		}
	}
	_, err := parseContracts(t, "commitment: {gb: 10, dollars: 1}", "provider: alpha,", "provider: alpha, price_per_gb: 0.004,")
	if err == nil || !strings.Contains(err.Error(), "pops[0].price_per_gb: cannot be combined") {
		t.Errorf("a PoP's price beside a commitment gives the error %v", err)
	}
}

func TestChangeOfVolumeTiersIsOneField(t *testing.T) {
	before, err := parseContracts(t, "volume_tiers: [{from_gb: 10, price_per_gb: 0.001}]")
	require.NoError(t, err)
	after, err := parseContracts(t, "volume_tiers: [{from_gb: 10, price_per_gb: 0.0015}, {from_gb: 20, price_per_gb: 0.001}]")
	require.NoError(t, err)
	differences, err := after.ListDifferences(before)
	require.NoError(t, err)
	merged, err := before.CopyFields(after, differences[:1])
	require.NoError(t, err)
	if len(differences) != 2 || len(merged.Providers[0].Contract.VolumeTiers) != 2 || len(merged.Providers[1].Contract.VolumeTiers) != 1 {
		t.Errorf("the first of %v gives %+v, expected the new tiers for alpha alone", differences, merged.Providers)
	}
}

func TestBillingMonthStartsOnTheBillingDay(t *testing.T) {
	contract := Contract{BillingDay: 15}
	for instant, expected := range map[string]string{
		"2030-01-14T23:59:59Z":      "2029-12-15 2030-01-15",
		"2030-01-15T00:00:00Z":      "2030-01-15 2030-02-15",
		"2030-03-15T00:30:00+01:00": "2030-02-15 2030-03-15",
	} {
		parsed, err := time.Parse(time.RFC3339, instant)
		require.NoError(t, err)
		if start, end := contract.FindBillingMonth(parsed); start.Format(time.DateOnly)+" "+end.Format(time.DateOnly) != expected {
			t.Errorf("%s is in the month from %v until %v, expected %s", instant, start, end, expected)
		}
	}
}
