package ledger

import (
	"math"
	"slices"
	"testing"

	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
)

func TestFloorsBeyondTheCapAreNotGranted(t *testing.T) {
	env, _ := roletest.NewEnvironment("ledger-1", 1)
	model := spending.NewCostModel(env.Settings.Topology)
	budgets := listWindowBudgets(model, env.Settings, roletest.Start, 0)
	capRate := budgets[0].limit.RateOver(model.Topology.Windows.Length)
	// The edge has adopted sessions whose floor reservations cost twice the cap.
	adopted := spending.NewConstant(2 * capRate)
	edge := grantRequest{
		request: &message.AllowanceRequest{DemandRates: slices.Repeat([]int64{int64(2 * capRate)}, spending.PeriodCount)},
		grant:   &message.Grant{}, maxRate: math.MaxInt64, liability: adopted, minLiability: adopted, held: spending.NewConstant(capRate / 2),
	}
	allocate(model, roletest.Start, budgets, []grantRequest{edge}, nil, 0)
	if floor := spending.DecodeSchedule(edge.grant.Schedule).FinalRate(); floor != capRate/2 {
		t.Errorf("the granted floor is %d, expected the held %d; the cap pays for %d", floor, capRate/2, capRate)
	}
}

// After the edge's death, its manifest limit stays reserved until the media URLs have expired.
func TestManifestLimitExceedsNeitherTheGrantedFloorsNorTheIssuedManifests(t *testing.T) {
	env, _ := roletest.NewEnvironment("ledger-1", 1)
	model := spending.NewCostModel(env.Settings.Topology)
	budgets := listWindowBudgets(model, env.Settings, roletest.Start, 0)
	capRate := budgets[0].limit.RateOver(model.Topology.Windows.Length)
	adopted := spending.NewConstant(2 * capRate)
	for _, issuedRate := range []money.Rate{capRate / 4, capRate} {
		edge := grantRequest{
			request: &message.AllowanceRequest{DemandRates: slices.Repeat([]int64{int64(2 * capRate)}, spending.PeriodCount), ManifestRate: int64(issuedRate)},
			grant:   &message.Grant{}, maxRate: math.MaxInt64, liability: adopted, minLiability: adopted, held: spending.NewConstant(capRate / 2),
			manifestLimit: 2 * capRate,
		}
		allocate(model, roletest.Start, budgets, []grantRequest{edge}, nil, 0)
		if expected := int64(max(issuedRate, capRate/2)); edge.grant.ManifestLimit != expected || edge.grant.GetManifestRate() != expected {
			t.Errorf("ManifestLimit is %d and ManifestRate %d, expected %d", edge.grant.ManifestLimit, edge.grant.GetManifestRate(), expected)
		}
	}
}
