package ledger

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// A release for each adoption would exceed the size limit of a record after the loss of a large site.
func TestRoundHasOneReleaseForEachDeadEdge(t *testing.T) {
	const adopterCount = 100
	dead := newAccount(accountKey{"dead", 1}, 0, noSpend)
	encodeCredit := func(rate money.Rate) *message.Schedule {
		return spending.NewConstant(rate).SwitchAt(9000, noSpend).Encode()
	}
	timely := &message.Adoption{
		Clock: uint32(player.NewClockID(dead.incarnation)), EchoedAfterMs: 5000, CeilingUntilMs: 8000,
		FloorRate: 1, CeilingRate: 10, LastingRate: 5, Credit: encodeCredit(9),
	}
	late := proto.CloneOf(timely)
	late.CeilingUntilMs = int64(spending.TransferWindow)
	leader := &leadership{adoptedRates: map[accountKey]money.Rate{}, requests: map[accountKey]*message.AllowanceRequest{}}
	var grants []*message.Grant
	for index := range adopterCount {
		grant := &message.Grant{Edge: fmt.Sprint("edge-", index), Incarnation: 0x123456789abcdef}
		grants = append(grants, grant)
		leader.requests[accountKey{topology.NodeID(grant.Edge), grant.Incarnation}] = &message.AllowanceRequest{Adoptions: []*message.Adoption{timely, late}}
	}
	// A late adoption releases only its floor, in each period.
	expected := &message.Release{
		Edge: "dead", Incarnation: 1, Rate: 2 * adopterCount, CeilingRate: 11 * adopterCount, LastingRate: 6 * adopterCount, Credit: encodeCredit(9 * adopterCount),
	}
	if releases := leader.releaseAdopted(&State{accounts: accounts{dead}}, 0, grants); len(releases) != 1 || !proto.Equal(releases[0], expected) {
		t.Errorf("got %d releases, which start with %v; expected only %v", len(releases), releases[:min(1, len(releases))], expected)
	}
}

// The issuer's receipt may be from the round that released the adoption, and the adopter's from an earlier one.
func TestAdoptionFromBeforeAResumeReleasesNothing(t *testing.T) {
	const resumedAt = clock.Hour
	dead := newAccount(accountKey{"dead", 1}, 0, noSpend)
	state := &State{accounts: accounts{dead}, resumedAt: resumedAt - maxAllowanceLength}
	for echoedAfter, expectedCount := range map[clock.Millis]int{resumedAt - 1: 0, resumedAt: 1} {
		adoption := &message.Adoption{Clock: uint32(player.NewClockID(dead.incarnation)), EchoedAfterMs: int64(echoedAfter), FloorRate: 1}
		leader := &leadership{adoptedRates: map[accountKey]money.Rate{}, requests: map[accountKey]*message.AllowanceRequest{{"edge-1", 2}: {Adoptions: []*message.Adoption{adoption}}}}
		if count := len(leader.releaseAdopted(state, resumedAt, []*message.Grant{{Edge: "edge-1", Incarnation: 2}})); count != expectedCount {
			t.Errorf("an echo after %d ms gives %d releases, expected %d", echoedAfter, count, expectedCount)
		}
	}
}

func TestRoundedCreditIsShortAndNeverLower(t *testing.T) {
	var exact spending.Schedule
	for index := range 1000 {
		exact = exact.AppendStep(clock.Millis(2000+3*index+index/500*4000), money.Rate(1000-index+index%7))
	}
	exact = exact.AppendStep(spending.Forever, 0)
	rounded := roundUpToSeconds(exact)
	if len(rounded) > 8 {
		t.Errorf("the result has %d steps, expected at most 8", len(rounded))
	}
	for second := clock.Millis(0); second < 12*clock.Second; second += clock.Second {
		_, expected := exact.FindRange(second, second+clock.Second)
		if lowest, highest := rounded.FindRange(second, second+clock.Second); lowest != expected || highest != expected {
			t.Errorf("the second from %d ms has the rates %d to %d, expected %d", second, lowest, highest, expected)
		}
	}
}

// The edge has charged the adopted sessions at the costs before the rise, so it can spend the rest of its allowance until the next arrives.
func TestAccountCoversAnEdgeThatMissedARiseAndItsReversal(t *testing.T) {
	const allowanceRate, adoptedRate, riseFactor = 1000, 300, 3
	key := accountKey{"edge-1", 1}
	a := newAccount(key, 0, spending.NewConstant(allowanceRate))
	a.granted, a.validUntil = a.liability, clock.Hour
	a.scale(0, riseFactor, riseFactor)
	a.riseFactor = riseFactor
	open := accounts{a}
	release := a.buildRelease([]*message.Adoption{{FloorRate: riseFactor * adoptedRate}})
	acknowledgement := &message.Grant{Edge: "edge-1", Incarnation: 1, AcknowledgedAtMs: 20_000, Committed: spending.NewConstant(adoptedRate).Encode()}
	open.applyFindings(nil, &message.Round{AtMs: 10_000, DefersPrepaid: true, Releases: []*message.Release{release}})
	open.applyFindings(nil, &message.Round{AtMs: 20_000, DefersPrepaid: true, Grants: []*message.Grant{acknowledgement}})
	if rate := open.find(key).liability.RateAt(clock.Minute); rate != allowanceRate-adoptedRate {
		t.Errorf("the liability is %d, expected %d", rate, allowanceRate-adoptedRate)
	}
}
