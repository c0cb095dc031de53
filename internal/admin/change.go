package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

const (
	commitTimeout      = 5 * time.Second
	commitPollInterval = 10 * time.Millisecond
	// acknowledgeDuration is how long after a change the ledger may lack the edges' acknowledgements, without which
	// it overstates the lowest possible cap.
	acknowledgeDuration = 3 * clock.Second
	unknownOutcome      = "the change may or may not be committed, so check the settings history before you repeat it"
	isolationRemedy     = "check that the deployment file has the current ledgers, or start one of those nodes"
)

// makeChange builds the next settings version with edit, and commits it unless change is a dry run.
func (s *server) makeChange(ctx context.Context, change Change, edit func(*settings.Draft) error) (*ChangeResult, error) {
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	for {
		if result, err := s.tryChange(ctx, change, edit); !errors.Is(err, errEquivalentVersion) {
			return result, err
		}
	}
}

// errEquivalentVersion means that the completion of a removal has taken the number of a change, whose base is otherwise current.
var errEquivalentVersion = errors.New("an equivalent settings version was committed first")

func (s *server) tryChange(ctx context.Context, change Change, edit func(*settings.Draft) error) (*ChangeResult, error) {
	if err := s.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	if err := s.waitForLedger(ctx, (*ledger.Ledger).RequireCurrentSettings); err != nil {
		return nil, huma.Error503ServiceUnavailable("nothing was changed, because " + err.Error())
	}
	isolationErr := s.waitForLedger(ctx, (*ledger.Ledger).RequireOtherRoles)
	var base *settings.Settings
	var now clock.Millis
	var unreportedEdges []string
	var staleErr error
	s.host.Do(func(instant clock.Millis, n *node.Node) {
		now = instant
		base = getLedger(n).GetHistory().GetCurrent()
		unreportedEdges = getLedger(n).ListUnreportedEdges(now)
		// An edge may have reported since the wait.
		staleErr = getLedger(n).RequireCurrentSettings(now)
	})
	if staleErr != nil {
		return nil, huma.Error503ServiceUnavailable("nothing was changed, because " + staleErr.Error())
	}
	if len(unreportedEdges) > 0 {
		edit = restrictToNodes(edit, (*settings.Draft).KeepRevision, fmt.Errorf("the ledger is halted, and unreachable edges may hold settings that it has lost: %s; "+
			"start them, or remove them by changing only the nodes in the output of steer settings show", config.FormatNames(unreportedEdges)))
	} else if isolationErr != nil {
		edit = restrictToNodes(edit, (*settings.Draft).ChangesOnlyNodes,
			fmt.Errorf("%w; %s", isolationErr, isolationRemedy))
	}
	if change.IfVersion != 0 && !base.IsEquivalentTo(change.IfVersion) {
		return nil, huma.Error409Conflict(fmt.Sprintf("nothing was changed, because the newest settings version is %d, not %d; check the settings history",
			base.Version, change.IfVersion))
	}
	draft, encoded, next, err := buildVersion(ctx, base, now, change, edit)
	if _, isRevert := errors.AsType[*settings.RevertError](err); isRevert {
		return nil, huma.Error409Conflict(err.Error())
	} else if err != nil {
		return nil, huma.Error422UnprocessableEntity(err.Error())
	}
	if err := s.checkRaisedFloors(ctx, next); err != nil {
		return nil, err
	}
	fileNotes, err := s.checkEdgeFiles(ctx, base.Topology, next.Topology)
	if err != nil {
		return nil, err
	}
	membershipNotes, err := s.checkMembership(ctx, base, next)
	if err != nil {
		return nil, err
	}
	draft.Notes = slices.Concat(draft.Notes, fileNotes, membershipNotes)
	result := &ChangeResult{Version: base.Version, Changes: append([]string{}, encoded.Changes...), Notes: append([]string{}, draft.Notes...)}
	result.PendingCap = s.findPendingCap(now, base, next)
	switch {
	case len(encoded.Changes) == 0:
	case change.DryRun:
		result.Impact = s.estimateImpact(ctx, base, next)
	default:
		if err := s.commitVersion(ctx, encoded); err != nil {
			return nil, err
		}
		result.IsCommitted = true
		result.Version = encoded.Version
		s.host.Logger.Info("settings changed", "version", encoded.Version, "author", change.Author, "credential", encoded.Credential,
			"source_address", encoded.SourceAddress, "reason", change.Reason, "changes", encoded.Changes)
	}
	return result, nil
}

// restrictToNodes keeps edit from replacing the settings that silent nodes may hold. The operator can still remove or move those nodes.
func restrictToNodes(edit func(*settings.Draft) error, isAllowed func(*settings.Draft) (bool, error), cause error) func(*settings.Draft) error {
	return func(draft *settings.Draft) error {
		if err := edit(draft); err != nil {
			return err
		}
		if ok, err := isAllowed(draft); err != nil || ok {
			return err
		}
		return fmt.Errorf("nothing was changed, because %w", cause)
	}
}

func buildVersion(ctx context.Context, base *settings.Settings, now clock.Millis, change Change, edit func(*settings.Draft) error,
) (*settings.Draft, *message.Settings, *settings.Settings, error) {
	draft, err := settings.NewDraft(base, now, change.Author, change.Reason)
	if err != nil {
		return nil, nil, nil, err
	}
	caller := getCaller(ctx)
	draft.SetCaller(caller.Credential, caller.SourceAddress)
	if err := edit(draft); err != nil {
		return nil, nil, nil, err
	}
	encoded, next, err := draft.Build()
	return draft, encoded, next, err
}

// commitVersion returns nil once encoded itself is in the committed history.
func (s *server) commitVersion(ctx context.Context, encoded *message.Settings) (err error) {
	s.host.Do(func(now clock.Millis, n *node.Node) { err = getLedger(n).ProposeSettings(now, encoded) })
	if err != nil {
		return newLeaderlessError(err)
	}
	var committed *message.Settings
	if err := waitForCommit(ctx, func() bool {
		committed, _ = findVersion(s.listVersions(), encoded.Version)
		return committed != nil
	}); err != nil {
		return err
	}
	if committed.EquivalentVersion != 0 {
		return errEquivalentVersion
	}
	// A later version may already have reduced this one to its description.
	if committed.ChangedAtMs != encoded.ChangedAtMs || !slices.Equal(committed.Changes, encoded.Changes) {
		return huma.Error409Conflict(settings.ErrVersionConflict.Error() + "; check the settings history, and try again")
	}
	return nil
}

// confirmLeadership returns nil once this ledger is known to have every acknowledged version of the settings.
func (s *server) confirmLeadership(ctx context.Context) (err error) {
	var isPassed func() bool
	s.host.Do(func(now clock.Millis, n *node.Node) { isPassed, err = getLedger(n).ProposeReadBarrier(now) })
	if err != nil {
		return newLeaderlessError(err)
	}
	if waitForCommit(ctx, func() (isConfirmed bool) {
		s.host.Do(func(clock.Millis, *node.Node) { isConfirmed = isPassed() })
		return isConfirmed
	}) != nil {
		return newLeaderlessError(fmt.Errorf("no quorum within %v", commitTimeout))
	}
	return nil
}

func newLeaderlessError(cause error) error {
	return huma.Error503ServiceUnavailable(fmt.Sprintf(
		"nothing was changed or read, because the ledger has no leader that can commit (%v); a freeze and the status need none", cause))
}

// waitForLedger repeats check until it succeeds, and returns its last error after commitTimeout.
func (s *server) waitForLedger(ctx context.Context, check func(*ledger.Ledger, clock.Millis) error) (err error) {
	_ = waitForCommit(ctx, func() bool {
		s.host.Do(func(now clock.Millis, n *node.Node) { err = check(getLedger(n), now) })
		return err == nil
	})
	return err
}

func waitForCommit(ctx context.Context, isApplied func() bool) error {
	for deadline := time.Now().Add(commitTimeout); !isApplied(); time.Sleep(commitPollInterval) {
		if time.Now().After(deadline) || ctx.Err() != nil {
			return huma.Error504GatewayTimeout(fmt.Sprintf("the ledger did not commit within %v; %s", commitTimeout, unknownOutcome))
		}
	}
	return nil
}

// computeSavedShare returns the share of the viewers' spend rate that next does not pay for, if it lowers the target of this
// window or the following one.
func (s *server) computeSavedShare(base, next *settings.Settings) (share float64) {
	s.host.Do(func(now clock.Millis, n *node.Node) {
		windows := next.Topology.Windows
		var rate money.Rate
		for _, reported := range n.GetStatusSnapshot().Statuses {
			if now-clock.Millis(reported.CreatedAtMs) <= nodestatus.MaxAge {
				dollarsPerHour := status.NewAudience(reported.Edge.GetSteered()).DollarsPerHour + status.NewAudience(reported.Edge.GetUnsteered()).DollarsPerHour
				rate += money.FromDollars(dollarsPerHour).RateOver(clock.Hour)
			}
		}
		for window := windows.WindowAt(now); window <= windows.WindowAt(now)+1; window++ {
			_, target := next.GetCap(window)
			_, baseTarget := base.GetCap(window)
			status, _ := getLedger(n).GetWindowStatus(window)
			if cost := rate.CostOver(windows.StartOf(window+1) - max(now, windows.StartOf(window))); target < baseTarget && cost > 0 {
				share = max(share, min(1, 1-float64(target-status.Spent)/float64(cost)))
			}
		}
	})
	return share
}

// findPendingCap returns nil unless next lowers the current window's cap to one that the window cannot meet.
func (s *server) findPendingCap(now clock.Millis, base, next *settings.Settings) (pending *PendingCap) {
	windows := next.Topology.Windows
	window := windows.WindowAt(now)
	limit, _ := next.GetCap(window)
	if previousLimit, _ := base.GetCap(window); limit >= previousLimit {
		return nil
	}
	checkCap := func(_ clock.Millis, n *node.Node) {
		pending = nil
		if current, isKnown := getLedger(n).GetWindowStatus(window); isKnown && current.LowestCap > limit {
			pending = &PendingCap{current.LowestCap.Dollars(), current.Spent.Dollars(), windows.StartOf(window + 1).Time()}
		}
	}
	s.host.Do(checkCap)
	if pending != nil {
		time.Sleep(min(clock.Millis(base.GetMessage().ChangedAtMs)+acknowledgeDuration-now, acknowledgeDuration).Duration())
		s.host.Do(checkCap)
	}
	return pending
}

func (s *server) addOverride(ctx context.Context, request *struct{ Body OverrideRequest }) (*ChangeResult, error) {
	body := request.Body
	return s.makeChange(ctx, body.Change, func(draft *settings.Draft) error {
		return draft.AddOverride(&message.Override{
			Kind: body.Kind, Cohorts: cmp.Or(body.Cohorts, settings.AllCohorts), Pops: body.Pops, Provider: body.Provider,
			CeilingKbps: body.CeilingKbps, Channel: body.Channel,
		}, clock.Millis(body.DurationSeconds)*clock.Second)
	})
}

func (s *server) undoOverride(ctx context.Context, request *struct{ Body UndoRequest }) (*ChangeResult, error) {
	return s.makeChange(ctx, request.Body.Change, func(draft *settings.Draft) error { return draft.RemoveOverride(request.Body.ID) })
}

func (s *server) setCap(ctx context.Context, request *struct{ Body CapRequest }) (*ChangeResult, error) {
	return s.makeChange(ctx, request.Body.Change, func(draft *settings.Draft) error {
		draft.SetCap(request.Body.CapDollars, request.Body.TargetDollars, request.Body.FromNextWindow)
		return draft.Deployment.Validate()
	})
}

func (s *server) setMode(ctx context.Context, request *struct{ Body ModeRequest }) (*ChangeResult, error) {
	return s.makeChange(ctx, request.Body.Change, func(draft *settings.Draft) error {
		draft.Deployment.Steering = config.Steering{Mode: request.Body.Mode, CanaryShare: request.Body.CanaryShare}
		return nil
	})
}
