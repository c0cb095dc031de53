package ledger

import (
	"math"
	"testing"

	"kiwara.example/steer/internal/escrow"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/node/nodetest"
)

func TestSeatsBeyondTheCapAreNotGranted(t *testing.T) {
	env, _ := nodetest.NewEnvironment("ledger-1", 1)
	terms := escrow.NewTerms(env.Settings.Topology)
	budgets := listWindowBudgets(terms, env.Settings, nodetest.Start, 0)
	capRate := budgets[0].limit.RateOver(terms.Topology.Windows.Length)
	// The edge has adopted sessions whose seats cost twice the cap.
	adopted := escrow.NewConstant(2 * capRate)
	edge := applicant{
		request: &message.AllowanceRequest{DemandFloorRate: int64(2 * capRate)}, grant: &message.Grant{}, maxRate: math.MaxInt64,
		liability: adopted, minLiability: adopted, prepaid: noSpend, held: escrow.NewConstant(capRate / 2),
	}
	allocate(terms, nodetest.Start, budgets, []applicant{edge}, nil)
	if floor := escrow.DecodeSchedule(edge.grant.Schedule).FinalRate(); floor != capRate/2 {
		t.Errorf("the granted floor is %d, expected the held %d; the cap pays for %d", floor, capRate/2, capRate)
	}
}
