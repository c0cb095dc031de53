package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

func (e *scriptedEdge) IsBudgetConfirmed(clock.Millis) bool { return !e.isUnconfirmed }

// AuthorizeOverhead pays for up to 1,000 kbit/s.
func (*scriptedEdge) AuthorizeOverhead(now clock.Millis, _ topology.ChannelID, _ topology.PopID, kbps uint16) clock.Millis {
	if kbps > 1000 {
		return 0
	}
	return now + hold
}

func TestGateRefusesAnUnpaidFailoverToACostlierPop(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	expectRefusal := func(pop string, expected bool) {
		t.Helper()
		expectEqual(t, "refusal on "+pop, v.getGrant(pop, "").Flags&gate.AwaitsPayment != 0, expected)
	}
	expectRefusal("cdn-b", false)
	expectRefusal("cdn-premium", true)
	expectEqual(t, "rate at four times the price", v.getGrant("cdn-premium", "").Steps[0].BucketKbps, 50)
	v.edge.ceilingKbps = 0
	v.poll("_HLS_pathway=cdn-premium")
	expectRefusal("cdn-premium", true)
	v.edge.ceilingKbps = 200
	v.poll("_HLS_pathway=cdn-premium")
	expectRefusal("cdn-premium", false)
	v.expectCeiling("cdn-premium", "", 200)
}

func TestGateAdmitsAFailoverToACostlierStandardPop(t *testing.T) {
	f := newFixture(t)
	f.edge.topology.Pops[popB].Price *= 2
	expectEqual(t, "refusal", f.startPlaying(popA).getGrant("cdn-b", "").Flags&gate.AwaitsPayment, 0)
}

func TestRenewalPaysForThePassiveFailoverToACostlierPop(t *testing.T) {
	v := newFixture(t).join()
	*v.now += interval
	expectEqual(t, "flags", v.getGrant("cdn-premium", "renew=resuming").Flags&gate.AwaitsPayment, 0)
	expectEqual(t, "charged path", v.edge.topology.Pops[v.getLastReport().Path].Name, "cdn-premium")
}

func TestGrantHasOnlyTheOverheadThatIsPaidFor(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	for parameters, expected := range map[string][2]int64{"": {}, "overhead_kbps=700": {700, int64(hold)}, "overhead_kbps=2000": {}} {
		grant := v.getGrant("cdn-a", parameters)
		expectEqual(t, "overhead for "+parameters, [2]int64{grant.OverheadKbps, grant.OverheadUntilMs}, expected)
	}
	expectEqual(t, "status for a negative rate", v.requestGrant("cdn-a", "overhead_kbps=-1").Code, http.StatusBadRequest)
}

func TestEdgeWithoutTheLedgerRaisesNoOverheadAtAGate(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	const prefix = "overhead_kbps=700&renewed_overhead_kbps="
	expectEqual(t, "overhead with the ledger", v.getGrant("cdn-a", prefix+"0").OverheadKbps, 700)
	v.edge.isUnconfirmed = true
	for renewedKbps, expected := range map[string]int64{"0": 0, "300": 300, "900": 700} {
		expectEqual(t, "overhead after a rate of "+renewedKbps, v.getGrant("cdn-a", prefix+renewedKbps).OverheadKbps, expected)
	}
	expectEqual(t, "status for a negative rate", v.requestGrant("cdn-a", prefix+"-1").Code, http.StatusBadRequest)
}

func TestEdgeOfAnotherRegionRefusesAPopThatTheTokensRegionDoesNotUse(t *testing.T) {
	v := newFixture(t).join()
	region := &v.edge.topology.Regions[0]
	region.Edges = nil
	expectEqual(t, "status for a PoP of the region", v.requestGrant("cdn-b", "").Code, http.StatusMisdirectedRequest)
	region.Pops = []topology.PopID{popA}
	expectEqual(t, "status for another PoP", v.requestGrant("cdn-b", "").Code, http.StatusForbidden)
}

func TestOverheadIsPaidAfterTheKeyOfATokenIsRetired(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	state := v.getGrant("cdn-b", "").State
	v.token = v.token[:16] + "of-a-retired-key"
	expectEqual(t, "status", v.requestGrant("cdn-b", "overhead_kbps=40&state="+state).Code, http.StatusOK)
	expectEqual(t, "status without the state", v.requestGrant("cdn-b", "overhead_kbps=40").Code, http.StatusForbidden)
}

func TestPollThatAlsoListsTheDirectedPathPaysForAFailoverToACostlierGate(t *testing.T) {
	for _, list := range []string{"cdn-a,cdn-premium", "cdn-premium,cdn-a"} {
		v := newFixture(t).startPlaying(popA)
		for index := range v.edge.topology.Pops {
			v.edge.topology.Pops[index].Gate = config.GateSelfRun
		}
		v.edge.ceilingKbps = 200
		v.poll("_DASH_pathway=" + list)
		expectEqual(t, "refusal after the list "+list, v.getGrant("cdn-premium", "").Flags&gate.AwaitsPayment, 0)
		v.edge.moveTo = popA
		v.poll("_DASH_pathway=cdn-premium")
		v.expectReport("_DASH_pathway="+list, "path:cdn-a")
	}
}

func TestPaymentForAFailoverDirectsNoPlayerToADrainedPop(t *testing.T) {
	encoded, err := loadSettings(t).BuildFirstVersion(startTime)
	require.NoError(t, err)
	encoded.Overrides = []*message.Override{{
		Kind: settings.KindDrain, Cohorts: settings.AllCohorts, Pops: []string{"cdn-premium"}, ExpiresAtMs: int64(startTime + clock.Hour),
	}}
	drained, err := settings.Decode(encoded)
	require.NoError(t, err)
	drained.Topology.Pops[popPremium].Gate = config.GateSelfRun
	for _, list := range []string{"cdn-a,cdn-premium,cdn-a", "cdn-premium,cdn-a"} {
		f := newFixture(t)
		f.edge.topology = drained.Topology
		f.server.options.GetSettings = func() *settings.Settings { return drained }
		v := f.startPlaying(popA)
		for range 3 {
			expectEqual(t, "pathways after the list "+list, strings.Join(v.poll("_DASH_pathway="+list).Pathways, ","), "cdn-a,cdn-b")
		}
		expectEqual(t, "refusal of the held request", v.getGrant("cdn-premium", "").Flags&gate.AwaitsPayment, 0)
		v.expectReport("_DASH_pathway=cdn-a", "path:cdn-a")
	}
}

func TestGateKeepsItsOwnStepsIfTheEdgeCannotVouchForThem(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	state := v.getGrant("cdn-a", "").State
	v.fixture = v.startPeer()
	v.edge.clocks.Proven, v.edge.ceilingKbps = nil, 0
	for _, parameters := range []string{"", "&renew=playing&held=600,9000,100000"} {
		*v.now += interval
		grant := v.getGrant("cdn-a", "state="+state+parameters)
		expectEqual(t, "issue time and ceiling with "+parameters, [2]int64{grant.IssuedAtMs, grant.Steps[0].CeilingKbps}, [2]int64{0, 200})
	}
	expectEqual(t, "end of the held ceiling", v.getLastReport().Held.CeilingUntil, *v.now+9000)
	for _, held := range []string{"600", "600,-1,0", "600,1,2,3", "a,b,c", "1,1,99999999999"} {
		expectEqual(t, "status for held="+held, v.requestGrant("cdn-a", "held="+held).Code, http.StatusBadRequest)
	}
}
