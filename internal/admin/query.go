package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kiwara.example/steer/internal/admin/explain"
	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/storage/vfs"
)

func getLedger(n *node.Node) *ledger.Ledger { return node.GetCore[*ledger.Ledger](n) }

// confirmCurrentLog is confirmLeadership for a query of what is in force, which a quorum of superseded ledgers must not answer.
// A halted ledger has just been restored, and its log is the one to read before the other nodes start.
func (s *server) confirmCurrentLog(ctx context.Context) error {
	if err := s.confirmLeadership(ctx); err != nil {
		return err
	}
	err := s.waitForLedger(ctx, func(l *ledger.Ledger, now clock.Millis) error {
		if l.GetHalt() != nil {
			return nil
		}
		return l.RequireOtherRoles(now)
	})
	if err != nil {
		return huma.Error503ServiceUnavailable(fmt.Sprintf("nothing was read, because %v; %s; steer settings show %d prints their last settings",
			err, isolationRemedy, s.host.GetSettings().Version))
	}
	return nil
}

func (s *server) getStatus(context.Context, *struct{}) (*status.Cluster, error) {
	return s.view.Load().cluster, nil
}

type timelineQuery struct {
	AfterMs int64 `query:"after_ms" doc:"Only samples after this Unix time."`
}

func (s *server) getTimeline(_ context.Context, query *timelineQuery) ([]status.Sample, error) {
	timeline := s.view.Load().timeline
	first := len(timeline)
	for first > 0 && timeline[first-1].TimeMs > query.AfterMs {
		first--
	}
	return timeline[first:], nil
}

func (s *server) getOverrides(ctx context.Context, _ *struct{}) (overrides []status.Override, _ error) {
	if err := s.confirmCurrentLog(ctx); err != nil {
		return nil, err
	}
	s.host.Do(func(now clock.Millis, n *node.Node) {
		overrides = status.ListOverrides(now, cmp.Or(getLedger(n).GetHistory().GetCurrent(), n.Settings()))
	})
	return overrides, nil
}

func (s *server) listVersions() (versions []*message.Settings) {
	s.host.Do(func(_ clock.Millis, n *node.Node) { versions = getLedger(n).GetHistory().Snapshot().Versions })
	return versions
}

// findVersion returns the newest version for 0.
func findVersion(versions []*message.Settings, version uint64) (*message.Settings, error) {
	if found := settings.FindVersion(versions, version); found != nil {
		return found, nil
	}
	return nil, huma.Error404NotFound(fmt.Sprintf("version %d is not among the %d retained settings versions", version, len(versions)))
}

func newVersion(encoded *message.Settings) Version {
	return Version{Version: encoded.Version, ChangedAt: clock.Millis(encoded.ChangedAtMs).Time(), Author: encoded.Author,
		Caller: status.Caller{Credential: encoded.Credential, SourceAddress: encoded.SourceAddress},
		Reason: encoded.Reason, Changes: append([]string{}, encoded.Changes...)}
}

func (s *server) getHistory(ctx context.Context, _ *struct{}) ([]Version, error) {
	if err := s.confirmCurrentLog(ctx); err != nil {
		return nil, err
	}
	history := []Version{}
	for _, encoded := range s.listVersions() {
		history = append(history, newVersion(encoded))
	}
	return history, nil
}

type versionQuery struct {
	Version uint64 `query:"version" doc:"The default is the newest."`
}

func (s *server) getSettings(ctx context.Context, query *versionQuery) (Version, error) {
	confirm := s.confirmCurrentLog
	if query.Version != 0 {
		// The answer does not claim that the version is in force, and isolated ledgers need it as the base of a change of the nodes.
		confirm = s.confirmLeadership
	}
	if err := confirm(ctx); err != nil {
		return Version{}, err
	}
	encoded, err := findVersion(s.listVersions(), query.Version)
	if err != nil {
		return Version{}, err
	}
	version := newVersion(encoded)
	version.YAML = string(encoded.DeploymentYaml)
	return version, nil
}

// DecisionQuery selects decisions.
type DecisionQuery struct {
	Cohort string    `query:"cohort" required:"true" doc:"REGION/ISP/DEVICE"`
	At     time.Time `query:"at" doc:"The default is now."`
	Count  int       `query:"count" default:"1" minimum:"1" maximum:"100"`
}

func (q *DecisionQuery) encode() string {
	values := url.Values{"cohort": {q.Cohort}, "count": {strconv.Itoa(q.Count)}}
	if !q.At.IsZero() {
		values.Set("at", q.At.Format(time.RFC3339Nano))
	}
	return "?" + values.Encode()
}

// Convert resolves the query for t. now is the default time, and also the latest.
func (q *DecisionQuery) Convert(t *topology.Topology, now clock.Millis) (explain.Query, error) {
	cohort, found := t.FindCohort(q.Cohort)
	if !found {
		return explain.Query{}, huma.Error404NotFound(fmt.Sprintf("no cohort is named %.200q; a name is REGION/ISP/DEVICE, such as %s",
			q.Cohort, t.FormatCohort(0)))
	}
	if !q.At.IsZero() {
		now = min(now, clock.FromTime(q.At))
	}
	return explain.Query{Cohort: cohort, At: now, Count: q.Count}, nil
}

// getDecisions asks the shard's replicas in turn, those known to be current first.
func (s *server) getDecisions(ctx context.Context, query *DecisionQuery) (*explain.Explanation, error) {
	t := s.host.GetSettings().Topology
	converted, err := query.Convert(t, 0)
	if err != nil {
		return nil, err
	}
	shard, _ := t.ShardOf(converted.Cohort)
	replicas := slices.Clone(t.Shards[shard].Replicas)
	if shards := s.view.Load().cluster.Shards; int(shard) < len(shards) {
		slices.SortStableFunc(replicas, func(a, b topology.NodeID) int {
			return slices.Index(shards[shard].CurrentReplicas, string(b)) - slices.Index(shards[shard].CurrentReplicas, string(a))
		})
	}
	return fetchDecisions(ctx, s.listEndpoints(t, replicas...), shard, query)
}

// fetchDecisions returns the first answer of replicas. Each has pruned its own log, so a decision is absent only if all lack it.
func fetchDecisions(ctx context.Context, replicas []endpoint, shard topology.ShardID, query *DecisionQuery) (explanation *explain.Explanation, err error) {
	var failures []error
	var notFoundErr error
	for _, replica := range replicas {
		callContext, cancel := context.WithTimeout(ctx, peerTimeout)
		err = replica.call(callContext, http.MethodGet, pathNodeDecisions+query.encode(), nil, &explanation)
		cancel()
		if err == nil {
			return explanation, nil
		}
		if problem, isProblem := errors.AsType[*huma.ErrorModel](err); isProblem && problem.Status == http.StatusNotFound {
			notFoundErr = cmp.Or(notFoundErr, err)
		} else {
			failures = append(failures, err)
		}
	}
	switch {
	case len(failures) == 0:
		return nil, notFoundErr
	case notFoundErr != nil:
		return nil, huma.Error502BadGateway(fmt.Sprintf("on %d of the %d replicas of shard %d, %v. The others did not answer: %v",
			len(replicas)-len(failures), len(replicas), shard, notFoundErr, errors.Join(failures...)))
	default:
		return nil, huma.Error502BadGateway(fmt.Sprintf("no replica of shard %d answered: %v", shard, errors.Join(failures...)))
	}
}

func (s *server) getNodeDecisions(_ context.Context, query *DecisionQuery) (*explain.Explanation, error) {
	var now clock.Millis
	s.host.Do(func(instant clock.Millis, _ *node.Node) { now = instant })
	t := s.host.GetSettings().Topology
	converted, err := query.Convert(t, now+clock.MaxSkew)
	if err != nil {
		return nil, err
	}
	explanation, err := explain.Read(vfs.Default, s.host.DataDirectory, t, converted)
	switch {
	case errors.Is(err, explain.ErrNoDecision):
		return nil, huma.Error404NotFound(err.Error())
	case err != nil:
		return nil, huma.Error500InternalServerError(err.Error())
	}
	return explanation, nil
}
