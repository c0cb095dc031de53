package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kiwara.example/steer/internal/admin/explain"
	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	// readyTimeout is how long the client prefers waiting for a ready ledger to using one that is not ready.
	readyTimeout   = 500 * time.Millisecond
	requestTimeout = 30 * time.Second
)

// Client calls a deployment's admin API.
type Client struct {
	// edges are the nodes for which isEdgeContact holds.
	edges, ledgers []endpoint
	pools          []string
}

// isEdgeContact reports whether node is a named edge, or a pop-agent through which an operator reaches the pools without a ledger.
func isEdgeContact(deployment *config.Deployment, node config.Node) bool {
	return node.Role == config.RoleEdge && !node.IsPool || node.Role == config.RolePopAgent && node.AdminAddress != "" && deployment.HasPool()
}

// NewClient returns a client for the nodes of deployment that presents the token of credential.
func NewClient(deployment *config.Deployment, secretsDirectory string, credential pki.Credential) (*Client, error) {
	httpClient, err := pki.NewHTTPClient(secretsDirectory, credential)
	if err != nil {
		return nil, err
	}
	client := &Client{pools: listPools(deployment)}
	for _, node := range deployment.Nodes {
		switch {
		case node.Role == config.RoleLedger:
			client.ledgers = append(client.ledgers, endpoint{node, httpClient})
		case isEdgeContact(deployment, node):
			client.edges = append(client.edges, endpoint{node, httpClient})
		}
	}
	return client, nil
}

// selectLedger returns the first ledger that says it is ready or, failing that, one that answers at all.
func (c *Client) selectLedger(ctx context.Context) (endpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	type probe struct {
		ledger endpoint
		err    error
	}
	probes := make(chan probe, len(c.ledgers))
	for _, ledger := range c.ledgers {
		go func() { probes <- probe{ledger, ledger.call(ctx, http.MethodGet, pathReadiness, nil, &Health{})} }()
	}
	var unready *endpoint
	var failures []error
	for range c.ledgers {
		result := <-probes
		if result.err == nil {
			return result.ledger, nil
		}
		if _, hasAnswered := errors.AsType[*huma.ErrorModel](result.err); hasAnswered {
			unready = cmp.Or(unready, &result.ledger)
			time.AfterFunc(readyTimeout, cancel)
		}
		failures = append(failures, result.err)
	}
	if unready == nil {
		return endpoint{}, newUnreachableError(failures)
	}
	return *unready, nil
}

func callLedger[T any](ctx context.Context, c *Client, method, pathAndQuery string, input any) (output T, err error) {
	ledger, err := c.selectLedger(ctx)
	if err != nil {
		return output, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err = ledger.call(ctx, method, pathAndQuery, input, &output)
	return output, err
}

// GetStatus returns the state of the deployment. Each ledger builds its view at another instant of the second, so only
// the newest view is never older than the result of an earlier call. That of a ready ledger that other roles report to is preferred.
func (c *Client) GetStatus(ctx context.Context) (*status.Cluster, error) {
	views, errs := getFromAll[*status.Cluster](ctx, c.ledgers, pathStatus, peerTimeout, readyTimeout)
	if views = slices.DeleteFunc(views, func(view *status.Cluster) bool { return view == nil }); len(views) > 0 {
		return selectNewestView(views), nil
	}
	if problem, hasAnswered := errors.AsType[*huma.ErrorModel](errors.Join(errs...)); hasAnswered {
		return nil, problem
	}
	return nil, newUnreachableError(errs)
}

func selectNewestView(views []*status.Cluster) *status.Cluster {
	rankView := func(view *status.Cluster) int {
		switch {
		case view.MayBeSuperseded:
			return 0
		case !slices.ContainsFunc(view.Nodes, func(node status.Node) bool { return node.Name == view.Source && isReadyNode(node) }):
			return 1
		default:
			return 2
		}
	}
	return slices.MaxFunc(views, func(a, b *status.Cluster) int { return cmp.Or(rankView(a)-rankView(b), a.Time.Compare(b.Time)) })
}

func newUnreachableError(failures []error) error {
	return fmt.Errorf("no ledger answers on its admin_address:\n%w", errors.Join(failures...))
}

// GetDecisions explains a cohort's decisions.
func (c *Client) GetDecisions(ctx context.Context, query DecisionQuery) (*explain.Explanation, error) {
	return callLedger[*explain.Explanation](ctx, c, http.MethodGet, pathDecisions+query.encode(), nil)
}

// GetSpend returns the metered spend by window and provider.
func (c *Client) GetSpend(ctx context.Context, query SpendQuery) ([]SpendRow, error) {
	return callLedger[[]SpendRow](ctx, c, http.MethodGet, pathSpend+query.encode(), nil)
}

// GetChannelSpend returns the estimated spend by window and channel.
func (c *Client) GetChannelSpend(ctx context.Context, query SpendQuery) ([]ChannelSpendRow, error) {
	return callLedger[[]ChannelSpendRow](ctx, c, http.MethodGet, pathChannelSpend+query.encode(), nil)
}

// GetOverrides lists the active overrides.
func (c *Client) GetOverrides(ctx context.Context) ([]status.Override, error) {
	return callLedger[[]status.Override](ctx, c, http.MethodGet, pathOverrides, nil)
}

// GetHistory lists the retained settings versions.
func (c *Client) GetHistory(ctx context.Context) ([]Version, error) {
	return callLedger[[]Version](ctx, c, http.MethodGet, pathHistory, nil)
}

// GetSettings returns a version with its deployment file, or the newest for 0.
func (c *Client) GetSettings(ctx context.Context, version uint64) (Version, error) {
	return callLedger[Version](ctx, c, http.MethodGet, fmt.Sprintf("%s?version=%d", pathSettings, version), nil)
}

// ChangeRequest is a request that makes a new settings version.
type ChangeRequest interface {
	getRoute() (method, path string)
}

func (OverrideRequest) getRoute() (method, path string) { return http.MethodPost, pathOverrides }
func (UndoRequest) getRoute() (method, path string)     { return http.MethodPost, pathUndo }
func (CapRequest) getRoute() (method, path string)      { return http.MethodPut, pathCap }
func (ModeRequest) getRoute() (method, path string)     { return http.MethodPut, pathMode }
func (SettingsRequest) getRoute() (method, path string) { return http.MethodPut, pathSettings }
func (RollbackRequest) getRoute() (method, path string) { return http.MethodPost, pathRollback }

// Submit sends request once. It never repeats it, because the first attempt may have been committed.
func (c *Client) Submit(ctx context.Context, request ChangeRequest) (*ChangeResult, error) {
	method, path := request.getRoute()
	return callLedger[*ChangeResult](ctx, c, method, path, request)
}

// Resume ends the halts of the ledger and the shards. It repeats the request until all of them run, or timeout has passed.
func (c *Client) Resume(ctx context.Context, request ResumeRequest, timeout time.Duration) (ResumeResult, error) {
	total := ResumeResult{Shards: []topology.ShardID{}}
	deadline := time.Now().Add(timeout)
	for {
		result, err := callLedger[ResumeResult](ctx, c, http.MethodPost, pathResume, request)
		total.Shards = append(total.Shards, result.Shards...)
		slices.Sort(total.Shards)
		total.Shards = slices.Compact(total.Shards)
		total.IsLedgerResumed = total.IsLedgerResumed || result.IsLedgerResumed
		total.Errors = result.Errors
		problem, isProblem := errors.AsType[*huma.ErrorModel](err)
		isRefused := isProblem && problem.Status < http.StatusInternalServerError
		if isRefused || err == nil && len(result.Errors) == 0 || time.Now().After(deadline) {
			return total, err
		}
		select {
		case <-ctx.Done():
			return total, ctx.Err()
		case <-time.After(time.Second):
		}
	}
}

// SetFreeze sends request straight to every edge and ledger. The client must have the pki.NodeAPI credential.
func (c *Client) SetFreeze(ctx context.Context, request FreezeRequest) (FreezeResult, error) {
	if err := validateAttribution(request.Author, request.Reason); err != nil {
		return FreezeResult{}, err
	}
	return broadcastFreeze(ctx, slices.Concat(c.edges, c.ledgers), c.pools, NodeFreezeRequest{FreezeRequest: request}), nil
}
