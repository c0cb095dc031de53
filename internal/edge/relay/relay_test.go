package relay

import (
	"math/rand"
	"reflect"
	"slices"
	"testing"
	"testing/quick"

	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
)

// edgeOnlyFields never leave an edge.
var edgeOnlyFields = []string{
	"Report.Route", "Report.Issuer", "Report.SpanMs", "Report.UnchangedMs", "Report.IsPaused", "Report.HeldLimitKbps", "Report.OverheadKbps",
	"Poll.Route", "Poll.IsOpening", "Poll.HeldLimitKbps", "Poll.EstimateDigest", "Poll.EchoedEstimate", "Measurement.IsPaused", "Push.Route", "Record.Outcome",
	"Poll.ManifestPops", "Reply.IsUndirected", "Poll.OverheadKbps", "Reply.HasNewOverhead", "Reply.PaidOverheadKbps", "Reply.PaidOverheadUntil",
	"Report.AwaitsPayment", "Report.GroupKbps", "Report.LacksGroup", "State.LacksGroup", "GatePush.IsCutWithoutReport",
	"Report.IsNewTab", "Poll.GateGrant", "Report.IsDeferred", "Directive.MayDefer", "Reply.MayDefer", "Poll.Deferred", "Poll.DeferredAgeMs",
}

// fillValue sets every exported field, so a field that the format lacks fails a round trip.
func fillValue(random *rand.Rand, value reflect.Value) {
	switch target := value.Addr().Interface().(type) {
	case *player.Kind:
		*target = player.Passive
	case *player.Pathways:
		target.Add(7)
		target.Add(0)
	default:
		fillComposite(random, value)
	}
}

func fillComposite(random *rand.Rand, value reflect.Value) {
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			if field := value.Type().Field(index); field.IsExported() && !slices.Contains(edgeOnlyFields, value.Type().Name()+"."+field.Name) {
				fillValue(random, value.Field(index))
			}
		}
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 8, 8))
		for index := range value.Len() {
			fillValue(random, value.Index(index))
		}
	default:
		drawn, _ := quick.Value(value.Type(), random)
		value.Set(drawn)
	}
}

func drawExchange() *Exchange {
	exchange := &Exchange{}
	fillValue(rand.New(rand.NewSource(1)), reflect.ValueOf(exchange).Elem())
	exchange.Route = 3
	for index, join := range exchange.Joins {
		exchange.Joins[index] = polling.Poll{State: join.State, Reply: join.Reply}
	}
	return exchange
}

func TestRequestAndResponseKeepEveryField(t *testing.T) {
	expected := drawExchange()
	actual := &Exchange{}
	require.NoError(t, actual.DecodeRequest(expected.AppendRequest(nil)))
	require.NoError(t, actual.DecodeResponse(expected.AppendResponse(nil)))
	if !reflect.DeepEqual(actual, expected) {
		t.Error("the decoded exchange differs; wire.go or edgeOnlyFields must name each field")
	}
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	valid := drawExchange().AppendRequest(nil)
	requests := [][]byte{append(slices.Clone(valid), 0), {0, 0, 0, 0, 0}, {1, 0xff, 0xff, 0xff, 0x7f}}
	for length := range valid {
		requests = append(requests, valid[:length])
	}
	for _, request := range requests {
		if new(Exchange).DecodeRequest(request) == nil {
			t.Errorf("a malformed request of %d bytes was decoded", len(request))
		}
	}
}

func newCore() Core {
	env, _ := roletest.NewEnvironment("edge-1", 1)
	return edge.New(env, nil)
}

func TestStatesOutsideTheDeploymentAreRefused(t *testing.T) {
	for _, state := range []playback.State{{Channel: 9}, {Cohort: 9 << 16}, {Path: 99}, {PricedPath: 99}} {
		exchange := &Exchange{Route: 1, Messages: Messages{Polls: []polling.Poll{{State: state}}}}
		if new(Mailboxes).Answer(roletest.Start, newCore(), exchange) == nil {
			t.Errorf("the state %+v was accepted", state)
		}
	}
}

func TestRelayGetsItsOwnPushesOnceAndNoneAfterATimeout(t *testing.T) {
	var mailboxes Mailboxes
	core := newCore()
	now := roletest.Start
	requirePushCounts := func(route uint16, toPlayers, toGates int) {
		t.Helper()
		exchange := &Exchange{Route: route}
		require.NoError(t, mailboxes.Answer(now, core, exchange))
		if len(exchange.ToPlayers) != toPlayers || len(exchange.ToGates) != toGates {
			t.Errorf("route %d got %+v; expected %d pushes for players and %d for gates", route, exchange.Pushes, toPlayers, toGates)
		}
	}
	pushes := Pushes{ToPlayers: []edge.Push{{Route: 1}}, ToGates: []edge.GatePush{{}}}
	requirePushCounts(1, 0, 0)
	requirePushCounts(2, 0, 0)
	mailboxes.Store(now, pushes)
	requirePushCounts(1, 1, 1)
	requirePushCounts(2, 0, 1)
	requirePushCounts(1, 0, 0)
	now += player.ReplyTimeout + 1
	mailboxes.Store(now, pushes)
	requirePushCounts(1, 0, 0)
}
