package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

const maxCohortRowCount = 50

func (s *server) sampleSessions() *status.SessionSample {
	sample := &status.SessionSample{}
	s.host.Do(func(now clock.Millis, n *node.Node) {
		sample.Now = now
		sample.Settings = n.Settings()
		sample.Sessions, sample.Weight = node.GetCore[*edge.Edge](n).SampleSessions(now)
	})
	return sample
}

type audienceQuery struct {
	Cohorts string `query:"cohorts" default:"*/*/*" maxLength:"400" doc:"A glob of the form REGION/ISP/DEVICE."`
	Pop     string `query:"pop" maxLength:"400" doc:"A PoP's name. The default is all."`
}

// selection is a resolved audienceQuery. pop is NoPop for all PoPs.
type selection struct {
	cohorts settings.CohortSet
	pop     topology.PopID
}

func (q *audienceQuery) convert(t *topology.Topology) (selection, error) {
	cohorts, err := settings.SelectCohorts(t.Deployment, q.Cohorts)
	if err != nil {
		return selection{}, huma.Error422UnprocessableEntity(err.Error())
	}
	if q.Pop == "" {
		return selection{cohorts, topology.NoPop}, nil
	}
	pop, found := t.FindPop(q.Pop)
	if !found {
		return selection{}, huma.Error404NotFound(fmt.Sprintf("no PoP is named %q", q.Pop))
	}
	return selection{cohorts, pop}, nil
}

// listEdges returns the edges that can have selected viewers.
func (s selection) listEdges(t *topology.Topology) []topology.NodeID {
	var edges []topology.NodeID
	for id, region := range t.Regions {
		if s.cohorts.HasRegion(topology.RegionID(id)) && (s.pop == topology.NoPop || slices.Contains(region.Pops, s.pop)) {
			edges = append(edges, region.Edges...)
		}
	}
	slices.Sort(edges)
	return slices.Compact(edges)
}

// EdgeAudience is one edge's part of a Breakdown. Keys are indices into the deployment's lists.
type EdgeAudience struct {
	Pops    []*message.Headcount `json:"pops"`
	Cohorts []*message.Headcount `json:"cohorts"`
}

func (s *server) getNodeAudience(_ context.Context, query *audienceQuery) (EdgeAudience, error) {
	sample := s.sampleSessions()
	selected, err := query.convert(sample.Settings.Topology)
	if err != nil {
		return EdgeAudience{}, err
	}
	sample.Sessions = slices.DeleteFunc(sample.Sessions, func(session nodestatus.Session) bool {
		return !selected.cohorts.Contains(session.Cohort) || selected.pop != topology.NoPop && selected.pop != session.Pop
	})
	return EdgeAudience{
		Pops:    sample.CountBy(func(session nodestatus.Session) uint32 { return uint32(session.Pop) }),
		Cohorts: sample.CountBy(func(session nodestatus.Session) uint32 { return uint32(session.Cohort) }),
	}, nil
}

func (s *server) getAudience(ctx context.Context, query *audienceQuery) (Breakdown, error) {
	t := s.expandPools(s.host.GetSettings().Topology)
	selected, err := query.convert(t)
	if err != nil {
		return Breakdown{}, err
	}
	edges := s.listEndpoints(t, selected.listEdges(t)...)
	parts, errs := callAll[EdgeAudience](ctx, edges, http.MethodGet,
		pathNodeAudience+"?"+url.Values{"cohorts": {query.Cohorts}, "pop": {query.Pop}}.Encode(), nil)
	pops := status.HeadcountByKey{}
	cohorts := status.HeadcountByKey{}
	for _, part := range parts {
		pops.AddAll(part.Pops)
		cohorts.AddAll(part.Cohorts)
	}
	breakdown := Breakdown{Pops: []status.Group{}, SilentEdges: listFailed(edges, errs)}
	coverage := status.NewCoverage(time.Time{}, len(edges)-len(breakdown.SilentEdges), len(edges))
	if coverage.IsCurrent() {
		coverage.AsOf = time.Now().UTC()
	}
	breakdown.Cohorts = cohorts.ListCohorts(t, maxCohortRowCount, func([]topology.NodeID) status.Coverage { return coverage })
	var total message.Headcount
	for id, pop := range t.Pops {
		if counts := pops[uint32(id)]; counts != nil {
			total.Add(counts)
			group := status.Group{Name: pop.Name, Audience: status.NewAudience(counts)}
			group.Coverage = coverage
			breakdown.Pops = append(breakdown.Pops, group)
		}
	}
	status.SortWorstFirst(breakdown.Pops)
	breakdown.Total = status.NewAudience(&total)
	breakdown.Total.Coverage = coverage
	return breakdown, nil
}

// MarshalJSON omits the figures of an unknown total.
func (b Breakdown) MarshalJSON() ([]byte, error) {
	type plainBreakdown Breakdown
	return json.Marshal(struct {
		plainBreakdown
		Total any `json:"total"`
	}{plainBreakdown(b), status.OmitUnknown(b.Total)})
}

// EffectsRequest asks an edge what a change would do to its viewers. It carries the current version too, which the
// edge may not have yet.
type EffectsRequest struct {
	Current    []byte  `json:"current" doc:"A Settings message of proto/operator.proto."`
	Next       []byte  `json:"next" doc:"A Settings message of proto/operator.proto."`
	SavedShare float64 `json:"saved_share,omitempty" doc:"The share of the current spend rate that a lower cap or target does not pay for."`
}

// decodeSuccessor decodes settings in which the identifiers of previous keep their meaning.
func decodeSuccessor(data []byte, previous *settings.Settings) (*settings.Settings, error) {
	encoded := &message.Settings{}
	if err := proto.Unmarshal(data, encoded); err != nil {
		return nil, err
	}
	decoded, err := settings.Decode(encoded)
	if err != nil {
		return nil, err
	}
	return decoded, decoded.Topology.Deployment.ValidateChange(previous.Topology.Deployment)
}

func (s *server) estimateNodeEffects(_ context.Context, request *struct{ Body EffectsRequest }) (_ status.Effect, err error) {
	sample := s.sampleSessions()
	var next *settings.Settings
	sample.Settings, err = decodeSuccessor(request.Body.Current, sample.Settings)
	if err == nil {
		next, err = decodeSuccessor(request.Body.Next, sample.Settings)
	}
	if err != nil {
		return status.Effect{}, huma.Error422UnprocessableEntity(err.Error())
	}
	return sample.EstimateEffect(next, request.Body.SavedShare), nil
}

func (s *server) estimateImpact(ctx context.Context, current, next *settings.Settings) *Impact {
	t := s.expandPools(s.host.GetSettings().Topology)
	edges := s.listEndpoints(t, t.ListNodes(config.RoleEdge)...)
	request := EffectsRequest{message.Encode(current.GetMessage()), message.Encode(next.GetMessage()), s.computeSavedShare(current, next)}
	effects, errs := callAll[status.Effect](ctx, edges, http.MethodPost, pathNodeEffects, request)
	impact := &Impact{SilentEdges: listFailed(edges, errs)}
	for _, effect := range effects {
		impact.MovedCount += effect.MovedCount
		impact.LimitedCount += effect.LimitedCount
		impact.UnforcedCount += effect.UnforcedCount
		impact.UnknownBitrateCount += effect.UnknownBitrateCount
		impact.LowDollarsPerHour += convertToHourly(effect.LowRateChange)
		impact.HighDollarsPerHour += convertToHourly(effect.HighRateChange)
	}
	return impact
}

// convertToHourly returns the dollars per hour of a rate of either sign.
func convertToHourly(change money.Rate) float64 {
	return (change.CostOver(clock.Hour) - (-change).CostOver(clock.Hour)).Dollars()
}
