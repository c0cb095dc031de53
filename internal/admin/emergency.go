package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/controller"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

func validateAttribution(author, reason string) error {
	if err := cmp.Or(settings.ValidateText("author", author), settings.ValidateText("reason", reason)); err != nil {
		return huma.Error422UnprocessableEntity(err.Error())
	}
	return nil
}

// resume ends the halts of the ledger and of the shards. The result has an error for each that is not then known to run.
func (s *server) resume(ctx context.Context, request *struct{ Body ResumeRequest }) (ResumeResult, error) {
	if err := validateAttribution(request.Body.Author, request.Body.Reason); err != nil {
		return ResumeResult{}, err
	}
	moveErr := s.moveControllers(ctx, request.Body)
	caller := getCaller(ctx)
	request.Body.Author += fmt.Sprintf(" (credential %s, from %s)", caller.Credential, caller.SourceAddress)
	var startedAt clock.Millis
	var isLeading bool
	s.host.Do(func(now clock.Millis, n *node.Node) {
		startedAt = now
		isLeading = len(n.ListLedGroups()) > 0
	})
	if !isLeading {
		return ResumeResult{}, newLeaderlessError(errors.New("a restored ledger elects a leader once all its replicas run"))
	}
	t := s.host.GetSettings().Topology
	controllers := s.listEndpoints(t, t.ListNodes(config.RoleController)...)
	parts, callErrors := callAll[[]topology.ShardID](ctx, controllers, http.MethodPost, pathNodeResume, request.Body)
	result := ResumeResult{Shards: append([]topology.ShardID{}, slices.Concat(parts...)...), Errors: []string{}}
	slices.Sort(result.Shards)
	isResumed, err := s.resumeLedger(ctx, request.Body)
	result.IsLedgerResumed = isResumed
	failures := []error{moveErr, err}
	if err := s.waitForShards(ctx, startedAt); err != nil {
		failures = append(append(failures, err), callErrors...)
	}
	for _, failure := range failures {
		if failure != nil {
			result.Errors = append(result.Errors, failure.Error())
		}
	}
	return result, nil
}

// waitForShards returns an error unless every shard's leader soon reports, later than since, that it is not halted,
// and that no edge has a batch that its log lacks.
func (s *server) waitForShards(ctx context.Context, since clock.Millis) error {
	var stopped []string
	err := waitForCommit(ctx, func() bool {
		s.host.Do(func(_ clock.Millis, n *node.Node) { stopped = listStoppedShards(n.GetStatusSnapshot(), since) })
		return len(stopped) == 0
	})
	if err != nil {
		return fmt.Errorf("shards are still halted, or have no leader that has heard from all their edges: %s", config.FormatNames(stopped))
	}
	return nil
}

func listStoppedShards(snapshot *status.Snapshot, since clock.Millis) (stopped []string) {
	isRunning := map[uint32]bool{}
	for _, reported := range snapshot.Statuses {
		for _, shard := range reported.Shards {
			if clock.Millis(reported.CreatedAtMs) >= since && shard.Leading && shard.HaltReason == "" && len(shard.UnverifiedEdges) == 0 {
				isRunning[shard.Shard] = true
			}
		}
	}
	for shard := range snapshot.Settings.Topology.Shards {
		if !isRunning[uint32(shard)] {
			stopped = append(stopped, fmt.Sprint(shard))
		}
	}
	return stopped
}

// resumeLedger first waits until the leader has either halted or heard from every edge, since it finds a rollback only then.
func (s *server) resumeLedger(ctx context.Context, request ResumeRequest) (isResumed bool, err error) {
	err = s.waitForLedger(ctx, func(l *ledger.Ledger, now clock.Millis) error {
		if l.GetHalt() == nil {
			return l.RequireRunning(now)
		}
		return nil
	})
	s.host.Do(func(now clock.Millis, n *node.Node) {
		if l := getLedger(n); l.GetHalt() != nil {
			err = l.ProposeResume(now, request.Author, request.Reason)
			isResumed = err == nil
		}
	})
	if isResumed {
		err = s.waitForLedger(ctx, (*ledger.Ledger).RequireRunning)
		s.host.Do(func(_ clock.Millis, n *node.Node) { isResumed = getLedger(n).GetHalt() == nil })
	}
	// A leader that has just lost its quorum would pass the checks above.
	if err == nil {
		err = s.confirmLeadership(ctx)
	}
	if err != nil {
		err = fmt.Errorf("ledger: %w", err)
	}
	return isResumed, err
}

// resumeNode takes a request that a ledger has validated.
func (s *server) resumeNode(_ context.Context, request *struct{ Body ResumeRequest }) (resumed []topology.ShardID, err error) {
	s.host.Do(func(now clock.Millis, n *node.Node) {
		resumed, err = node.GetCore[*controller.Controller](n).ProposeResume(now, request.Body.Author, request.Body.Reason)
	})
	if err != nil {
		return nil, huma.Error409Conflict(err.Error())
	}
	return resumed, nil
}
