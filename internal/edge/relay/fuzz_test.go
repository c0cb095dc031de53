package relay

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/aggregator"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// region is two edges with leases, and the shard and the aggregator that get their messages.
type region struct {
	now        clock.Millis
	edges      [2]*edge.Edge
	names      [2]topology.NodeID
	outboxes   [2]*roletest.Outbox
	mailboxes  [2]Mailboxes
	shard      *roletest.Shard
	aggregator *aggregator.Aggregator
	// tokenLimit is the number of admission tokens of each edge and PoP.
	tokenLimit int64
}

// newRegion has a PoP with a gate, one with shared playlists, and one with neither.
func newRegion(tokenLimit int64) *region {
	deployment := roletest.NewDeployment()
	deployment.Providers[0].Gate = config.GateSelfRun
	deployment.Providers[1].SharedPlaylists = true
	current := settings.NewInitial(deployment)
	r := &region{now: roletest.Start, shard: roletest.NewShard(), tokenLimit: tokenLimit}
	for index := range r.edges {
		r.names[index] = topology.NodeID(fmt.Sprint("edge-", index+1))
		env, outbox := roletest.NewEnvironment(r.names[index], uint64(index+1))
		env.Settings = current
		r.edges[index], r.outboxes[index] = edge.New(env, nil), outbox
	}
	env, _ := roletest.NewEnvironment("aggregator-1", 1)
	env.Settings = current
	r.aggregator = aggregator.New(env)
	r.advance(3 * clock.Second)
	return r
}

func (r *region) advance(duration clock.Millis) {
	for end := r.now + duration; r.now < end; {
		r.now += role.TickInterval
		for index, e := range r.edges {
			if r.now%clock.Second == 0 {
				r.renewPermissions(index)
			}
			e.Tick(r.now)
			r.mailboxes[index].Store(r.now, Pushes{ToPlayers: e.TakePushes(), ToGates: e.TakeGatePushes()})
			r.shard.TakeRequests(r.now, r.names[index], r.outboxes[index])
			for _, sent := range roletest.Take[proto.Message](r.outboxes[index]) {
				r.deliver(r.names[index], sent.To, sent.Payload)
			}
		}
		for _, sent := range r.shard.Sell(r.now) {
			r.deliver(roletest.ShardLeader, sent.To, sent.Payload)
		}
	}
}

func (r *region) deliver(from, to topology.NodeID, payload proto.Message) {
	if index := slices.Index(r.names[:], to); index >= 0 {
		r.edges[index].Receive(r.now, from, payload)
	} else if to == "aggregator-1" {
		r.aggregator.Receive(r.now, from, payload)
	}
}

// renewPermissions also reads the sums that the messages have changed.
func (r *region) renewPermissions(index int) {
	e, now, incarnation := r.edges[index], int64(r.now), uint64(index+1)
	r.shard.RunRound(r.now)
	current := lease.NewDefault(e.GetTopology(), 0)
	current.Hold, current.Sequence = false, uint64(now)
	e.Receive(r.now, roletest.ShardLeader, &message.Batch{
		Position: &message.ShardPosition{Epoch: 1, BatchNumber: uint64(now)}, Nonce: &message.Nonce{Incarnation: incarnation, CreatedAtMs: now},
		TelemetryOldestMs: now, BudgetConfirmed: true, Leases: []*message.Lease{current},
	})
	grantsByAgent := map[topology.NodeID][]*message.TokenGrant{}
	for id, pop := range e.GetTopology().Pops {
		grantsByAgent[pop.Agent] = append(grantsByAgent[pop.Agent], &message.TokenGrant{Pop: uint32(id), UsedLimit: r.tokenLimit, ValidUntilMs: now + 1500})
	}
	for _, agent := range []topology.NodeID{"agent-1", "agent-2"} {
		e.Receive(r.now, agent, &message.TokenGrants{EdgeIncarnation: incarnation, RequestMs: now, Grants: grantsByAgent[agent]})
	}
	e.FillStatus(r.now, &message.NodeStatus{})
	e.SampleSessions(r.now)
	r.aggregator.Tick(r.now)
	r.aggregator.Receive(r.now, roletest.ShardLeader, &message.SummaryRequest{})
}

// messageSource turns a fuzzer's bytes into messages whose fields are mostly plausible, so that they reach the sessions' state.
type messageSource struct {
	*region
	data []byte
}

// selectValue returns the first of values once the data has ended.
func selectValue[T any](source *messageSource, values ...T) T {
	if len(source.data) == 0 {
		return values[0]
	}
	index := int(source.data[0]) % len(values)
	source.data = source.data[1:]
	return values[index]
}

func (s *messageSource) fillValue(value reflect.Value) {
	switch target := value.Addr().Interface().(type) {
	case *clock.Millis:
		*target = selectValue(s, s.now, s.now, s.now-100, s.now-2000, s.now-20_000, s.now+3000, s.now+clock.Hour, s.now+clock.Hour, 0, -1, math.MaxInt64, math.MinInt64)
	case *player.ClockID:
		*target = selectValue(s, s.edges[0].GetClocks().Own, s.edges[1].GetClocks().Own, 0, math.MaxUint32)
	case *topology.PopID:
		*target = selectValue(s, 0, 1, 2, topology.NoPop, topology.NoPop)
	case *topology.CohortID:
		*target = selectValue[topology.CohortID](s, 0, 0, 1, 1<<4)
	case *topology.ChannelID:
	case *player.Kind:
		*target = selectValue(s, player.Module, player.Standard, player.Passive)
	case *player.ReportFlags:
		for bit := range 16 {
			*target |= selectValue[player.ReportFlags](s, 0, 0, 0, 1<<bit)
		}
	case *bool:
		*target = selectValue(s, false, true)
	case *int32:
		*target = selectValue[int32](s, 0, 2000, -2000, math.MaxInt32, math.MinInt32)
	default:
		s.fillComposite(value)
	}
}

func (s *messageSource) fillComposite(value reflect.Value) {
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			if field := value.Type().Field(index); field.IsExported() && field.Name != "Reply" {
				s.fillValue(value.Field(index))
			}
		}
	case reflect.Uint8:
		value.SetUint(selectValue[uint64](s, 0, 0, 0, 1, 2, 3, math.MaxUint8))
	case reflect.Uint64:
		value.SetUint(selectValue[uint64](s, 1, 2, 0, math.MaxUint64))
	case reflect.Uint16, reflect.Uint32:
		value.SetUint(selectValue[uint64](s, 0, 0, 1, 365, 2000, 20_000, math.MaxUint64))
	default:
	}
}

func appendMessage[T any](source *messageSource, list *[]T) *T {
	*list = append(*list, *new(T))
	added := &(*list)[len(*list)-1]
	source.fillValue(reflect.ValueOf(added).Elem())
	return added
}

// answerRequest sends request through the wire format.
func (r *region) answerRequest(t *testing.T, index int, request []byte) {
	exchange := &Exchange{}
	if exchange.DecodeRequest(request) == nil && r.mailboxes[index].Answer(r.now, r.edges[index], exchange) == nil {
		require.NoError(t, exchange.DecodeResponse(exchange.AppendResponse(nil)))
	}
}

// FuzzExchanges fails if some sequence of batches makes an edge, its shard or its aggregator panic.
func FuzzExchanges(f *testing.F) {
	for seed := range byte(100) {
		data := make([]byte, 8000)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		source := &messageSource{data: data}
		source.region = newRegion(selectValue[int64](source, 1e9, 3, 0))
		for len(source.data) > 0 {
			exchange := &Exchange{Route: 1}
			switch selectValue(source, "poll", "poll", "join", "report", "record") {
			case "poll":
				appendMessage(source, &exchange.Polls)
			case "join":
				appendMessage(source, &exchange.Joins)
			case "report":
				// No validation precedes a report, in either version of the format.
				report := appendMessage(source, &exchange.Reports)
				report.Path = selectValue(source, report.Path, report.Path, report.Path, 99)
				report.Cohort = selectValue(source, report.Cohort, report.Cohort, report.Cohort, 15, 9<<4, 9<<16, math.MaxUint32)
			case "record":
				appendMessage(source, &exchange.Records)
			}
			source.answerRequest(t, selectValue(source, 0, 1), exchange.AppendRequest(nil))
			source.advance(selectValue[clock.Millis](source, 0, 0, 0, 0, 0, 50, 50, 500, 2000))
		}
		source.advance(2 * clock.Second)
	})
}

// FuzzRequestBytes varies the encoding itself.
func FuzzRequestBytes(f *testing.F) {
	f.Add(drawExchange().AppendRequest(nil))
	state := playback.NewState(1, 0, roletest.Start+clock.Hour)
	f.Add((&Exchange{Route: 1, Messages: Messages{
		Reports: []player.Report{{Session: 1}}, Joins: []polling.Poll{{State: state}}, Polls: []polling.Poll{{State: state}}, Records: []polling.Record{{State: state}},
	}}).AppendRequest(nil))
	f.Fuzz(func(t *testing.T, request []byte) {
		r := newRegion(1e9)
		r.answerRequest(t, 0, request)
		r.advance(clock.Second)
	})
}
