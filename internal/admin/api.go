package admin

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
)

// The paths of the operations.
const (
	pathHealth        = "/healthz"
	pathReadiness     = "/readyz"
	pathStatus        = "/v1/status"
	pathTimeline      = "/v1/timeline"
	pathSeries        = "/v1/timeline/history"
	pathIncidents     = "/v1/incidents"
	pathAudience      = "/v1/audience"
	pathDecisions     = "/v1/decisions"
	pathSpend         = "/v1/spend"
	pathSpendCSV      = "/v1/spend.csv"
	pathSettings      = "/v1/settings"
	pathHistory       = "/v1/settings/history"
	pathRollback      = "/v1/settings/rollback"
	pathOverrides     = "/v1/overrides"
	pathUndo          = "/v1/overrides/undo"
	pathCap           = "/v1/cap"
	pathMode          = "/v1/mode"
	pathFreeze        = "/v1/freeze"
	pathResume        = "/v1/resume"
	pathNodeResume    = "/v1/node/resume"
	pathNodeFreeze    = "/v1/node/freeze"
	pathNodeAudience  = "/v1/node/audience"
	pathNodeEffects   = "/v1/node/effects"
	pathNodeHistory   = "/v1/node/history"
	pathNodeFiles     = "/v1/node/files"
	pathNodeLedgers   = "/v1/node/ledgers"
	pathNodeDecisions = "/v1/node/decisions"
)

// Change is common to all requests that make a new settings version.
type Change struct {
	Author    string `json:"author"`
	Reason    string `json:"reason"`
	DryRun    bool   `json:"dry_run,omitempty" doc:"Validate and estimate the change, and commit nothing."`
	IfVersion uint64 `json:"if_version,omitempty" doc:"Refuse the change with 409 unless this is the newest version. It lets a file revert earlier changes."`
}

// OverrideRequest adds an override.
type OverrideRequest struct {
	Change
	Kind            string   `json:"kind" enum:"drain,forbid,pin,limit"`
	Cohorts         string   `json:"cohorts,omitempty" maxLength:"400" doc:"A glob of the form REGION/ISP/DEVICE. The default is all."`
	Pops            []string `json:"pops,omitempty" maxItems:"256" doc:"Globs of PoP names."`
	Provider        string   `json:"provider,omitempty" doc:"Selects all PoPs of a provider."`
	CeilingKbps     uint32   `json:"ceiling_kbps,omitempty"`
	Channel         string   `json:"channel,omitempty" maxLength:"100" doc:"Restricts a limit to one channel."`
	DurationSeconds uint32   `json:"duration_seconds"`
}

// UndoRequest ends an override.
type UndoRequest struct {
	Change
	ID uint64 `json:"id"`
}

// CapRequest changes the cap.
type CapRequest struct {
	Change
	CapDollars     float64  `json:"cap_dollars"`
	TargetDollars  *float64 `json:"target_dollars,omitempty" doc:"The default keeps the target's share of the cap. 0 means the cap."`
	FromNextWindow bool     `json:"from_next_window,omitempty"`
}

// ModeRequest changes the steering mode.
type ModeRequest struct {
	Change
	Mode        config.Mode `json:"mode" enum:"active,canary,shadow"`
	CanaryShare float64     `json:"canary_share,omitempty"`
}

// SettingsRequest applies a deployment file.
type SettingsRequest struct {
	Change
	FileName string `json:"file_name,omitempty" maxLength:"400" doc:"The name to use in error messages."`
	YAML     string `json:"yaml"`
}

// RollbackRequest restores an earlier version of the deployment.
type RollbackRequest struct {
	Change
	Version uint64 `json:"version"`
}

// ChangeResult is the reply to a Change.
type ChangeResult struct {
	IsCommitted bool        `json:"is_committed" doc:"False for a dry run, and for a change that changes nothing."`
	Version     uint64      `json:"version" doc:"The version in force. A new override has it as its ID."`
	Changes     []string    `json:"changes"`
	Notes       []string    `json:"notes"`
	Impact      *Impact     `json:"impact,omitempty" doc:"Present in a dry run."`
	PendingCap  *PendingCap `json:"pending_cap,omitempty" doc:"Present if the cap is below the lowest that the window can meet."`
}

// Impact is what a change would do to the current viewers, at their current bitrates.
type Impact struct {
	MovedCount          int64    `json:"moved_count"`
	LimitedCount        int64    `json:"limited_count" doc:"Viewers whose bitrate would fall."`
	UnforcedCount       int64    `json:"unforced_count,omitempty" doc:"Passive players that cannot be moved, and viewers whose ceiling nothing enforces."`
	LowDollarsPerHour   float64  `json:"low_dollars_per_hour" doc:"The change in spend if each moved viewer gets its cheapest allowed PoP."`
	HighDollarsPerHour  float64  `json:"high_dollars_per_hour" doc:"The same for the most expensive allowed PoP. The cap still holds."`
	UnknownBitrateCount int64    `json:"unknown_bitrate_count,omitempty" doc:"Viewers that only moved_count covers, because no viewer of their edge reports a bitrate."`
	SilentEdges         []string `json:"silent_edges" doc:"Edges whose viewers are not counted."`
}

// PendingCap explains why a cap cannot take effect in the current window.
type PendingCap struct {
	LowestCapDollars float64   `json:"lowest_cap_dollars" doc:"The spend so far, plus the credit that the edges hold, and every viewer at the lowest rung until the window's end."`
	SpentDollars     float64   `json:"spent_dollars"`
	WindowEnd        time.Time `json:"window_end"`
}

// ResumeRequest ends the halts that follow a rollback of a majority of replicas.
type ResumeRequest struct {
	Author      string          `json:"author"`
	Reason      string          `json:"reason"`
	Controllers []NodeAddresses `json:"controllers,omitempty" doc:"The addresses of a controller that answers only there become part of the settings."`
}

// ResumeResult says what a ResumeRequest has resumed.
type ResumeResult struct {
	Shards          []topology.ShardID `json:"shards" doc:"The shards whose leader has proposed to resume."`
	IsLedgerResumed bool               `json:"is_ledger_resumed"`
	Errors          []string           `json:"errors"`
}

// FreezeRequest starts or ends the emergency freeze.
type FreezeRequest struct {
	IsFrozen bool   `json:"is_frozen"`
	Author   string `json:"author"`
	Reason   string `json:"reason"`
}

// NodeFreezeRequest is a FreezeRequest to one node.
type NodeFreezeRequest struct {
	FreezeRequest
	OrderedAt    time.Time     `json:"ordered_at" doc:"The sender's time, which is the same for all nodes. The latest order wins."`
	ForwardedFor status.Caller `json:"forwarded_for,omitzero" doc:"The caller on whose behalf a ledger sends the order."`
}

// FreezeResult says which edges and ledgers have stored a FreezeRequest. The others get it from those.
type FreezeResult struct {
	Nodes        []NodeResult   `json:"nodes"`
	SupersededBy *status.Freeze `json:"superseded_by,omitempty" doc:"A newer, contrary order, which stays in force."`
}

// CheckEdges returns an error if an edge has not confirmed the order.
func (r FreezeResult) CheckEdges() error {
	if newer := r.SupersededBy; newer != nil {
		return fmt.Errorf("the order has no effect, because %s gave a newer one at %s: %s", newer.Author, formatTime(newer.ChangedAt), newer.Reason)
	}
	if slices.ContainsFunc(r.Nodes, func(node NodeResult) bool { return node.Role == config.RoleEdge && node.Error != "" }) {
		return errors.New("not every edge confirmed; such an edge gets the order once it reaches a peer or a ledger that has it")
	}
	return nil
}

// NodeResult is the outcome of a call to one node.
type NodeResult struct {
	Name  string      `json:"name"`
	Role  config.Role `json:"role"`
	Error string      `json:"error,omitempty"`
}

// Version is one version of the settings.
type Version struct {
	Version   uint64    `json:"version"`
	ChangedAt time.Time `json:"changed_at"`
	Author    string    `json:"author" doc:"As the request declared it."`
	status.Caller
	Reason  string   `json:"reason"`
	Changes []string `json:"changes"`
	YAML    string   `json:"yaml,omitempty" doc:"The deployment file. It is left out of lists."`
}

// Breakdown divides selected viewers by PoP and by cohort.
type Breakdown struct {
	Total       status.Audience `json:"total"`
	Pops        []status.Group  `json:"pops"`
	Cohorts     []status.Group  `json:"cohorts" doc:"The worst 50: by stalled viewers, then by low bitrate."`
	SilentEdges []string        `json:"silent_edges"`
}

// SpendRow is what one provider's PoPs metered in one budget window.
type SpendRow struct {
	WindowStart time.Time   `json:"window_start"`
	WindowEnd   time.Time   `json:"window_end"`
	Provider    string      `json:"provider"`
	Tier        config.Tier `json:"tier"`
	ByteCount   int64       `json:"byte_count"`
	Dollars     float64     `json:"dollars"`
}
