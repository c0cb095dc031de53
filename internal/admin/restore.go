package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"kiwara.example/steer/internal/config"
)

// ErrNoEdgeAnswers means that a check has no result.
var ErrNoEdgeAnswers = errors.New("no edge answers on its admin_address")

// NodeLedgers names the ledgers in the settings of one node.
type NodeLedgers struct {
	SettingsVersion uint64   `json:"settings_version"`
	Current         []string `json:"current"`
	Removed         []string `json:"removed" doc:"The node takes no settings from these."`
}

func (s *server) getNodeLedgers(context.Context, *struct{}) (NodeLedgers, error) {
	installed := s.host.GetSettings()
	ledgers := NodeLedgers{SettingsVersion: installed.Version, Removed: append([]string{}, installed.GetMessage().GetRemovedLedgers()...)}
	for _, id := range installed.Topology.ListNodes(config.RoleLedger) {
		ledgers.Current = append(ledgers.Current, string(id))
	}
	return ledgers, nil
}

// CheckLedgerNames returns an error if the newest settings of the edges list every ledger of the client's deployment as removed.
// No node would follow an unsigned restore under those names. The client must have the pki.NodeAPI credential.
func (c *Client) CheckLedgerNames(ctx context.Context) error {
	replies, errs := callAll[NodeLedgers](ctx, c.edges, http.MethodGet, pathNodeLedgers, nil)
	if !slices.Contains(errs, nil) {
		return ErrNoEdgeAnswers
	}
	newest := slices.MaxFunc(replies, func(a, b NodeLedgers) int { return cmp.Compare(a.SettingsVersion, b.SettingsVersion) })
	if slices.ContainsFunc(c.ledgers, func(ledger endpoint) bool { return !slices.Contains(newest.Removed, ledger.node.Name) }) {
		return nil
	}
	return fmt.Errorf("the edges have settings version %d, which lists every ledger of the deployment file as removed, so they would ignore the restore; "+
		"use the current file, restore with authority.pem in --secrets, or give a ledger one of the names %s", newest.SettingsVersion, config.FormatNames(newest.Current))
}
