package settings

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// maxOverrideCount bounds the work of the per-report queries.
	maxOverrideCount = 64
	// MaxOverrideDuration keeps a forgotten override from lasting for ever.
	MaxOverrideDuration = 7 * 24 * clock.Hour
	maxTextBytes        = 500
)

// Draft is the next version while it is being edited. It starts as the base version less its expired overrides.
type Draft struct {
	Deployment *config.Deployment
	// Notes tell the operator of effects that were not asked for explicitly.
	Notes []string

	base      *Settings
	next      *message.Settings
	overrides []*message.Override
	// overrideFields names the overrides that the draft adds or undoes.
	overrideFields []string
	ranks          fieldRanks
	// editsFileCap and editsFileSteering are set if ApplyFile took those values as edits, even if base has the same ones.
	editsFileCap, editsFileSteering bool
	// departedNames are the departing nodes of base whose removal is complete.
	departedNames []string
	// completesMoves is set if no former host of base can be a voter any more.
	completesMoves bool
}

// NewDraft starts the version that follows base.
func NewDraft(base *Settings, now clock.Millis, author, reason string) (*Draft, error) {
	if err := errors.Join(ValidateText("author", author), ValidateText("reason", reason)); err != nil {
		return nil, err
	}
	data, err := base.Topology.Deployment.Marshal()
	if err != nil {
		return nil, err
	}
	d := &Draft{base: base, ranks: base.decodeFieldRanks(), next: &message.Settings{
		Version: base.Version + 1, ChangedAtMs: int64(now), Author: author, Reason: reason,
		FileCap: base.encoded.GetFileCap(), FileSteering: base.encoded.GetFileSteering(), Generation: base.encoded.GetGeneration(),
		Revision: &message.Revision{HistoryId: base.GetRevision().HistoryId, Rank: max(int64(now), base.GetRevision().Rank+1)},
	}}
	for _, override := range base.Overrides {
		if override.IsActive(now) {
			d.overrides = append(d.overrides, override.Override)
		}
	}
	d.Deployment, err = config.Parse("settings", data)
	return d, err
}

// SetCaller records the credential and the address of the request that makes the version.
func (d *Draft) SetCaller(credential, sourceAddress string) {
	d.next.Credential = credential
	d.next.SourceAddress = sourceAddress
}

// ValidateText checks the author or reason of a change. Control characters are refused because terminals print both.
func ValidateText(name, text string) error {
	if strings.TrimSpace(text) == "" || len(text) > maxTextBytes || strings.ContainsFunc(text, unicode.IsControl) {
		return fmt.Errorf("%s is required, and must be at most %d bytes with no control characters", name, maxTextBytes)
	}
	return nil
}

// AddOverride completes definition with its identifier, author, reason and times, and adds it.
func (d *Draft) AddOverride(definition *message.Override, duration clock.Millis) error {
	if duration < clock.Second || duration > MaxOverrideDuration {
		return fmt.Errorf("duration %v is outside the range 1s to %v", duration.Duration(), MaxOverrideDuration.Duration())
	}
	if len(d.overrides) >= maxOverrideCount {
		return fmt.Errorf("%d overrides are active, which is the limit; undo one first", maxOverrideCount)
	}
	definition.Id = d.next.Version
	definition.Author = d.next.Author
	definition.Reason = d.next.Reason
	definition.CreatedAtMs = d.next.ChangedAtMs
	definition.ExpiresAtMs = d.next.ChangedAtMs + int64(duration)
	override, err := NewOverride(d.base.Topology, definition)
	if err != nil {
		return err
	}
	d.overrides = append(d.overrides, definition)
	d.overrideFields = append(d.overrideFields, getOverrideField(definition))
	d.next.Changes = append(d.next.Changes, fmt.Sprintf("override %d added: %s for %v", definition.Id, override, duration.Duration()))
	return nil
}

// RemoveOverride removes the active override id.
func (d *Draft) RemoveOverride(id uint64) error {
	index := slices.IndexFunc(d.overrides, func(o *message.Override) bool { return o.Id == id })
	if index < 0 {
		return fmt.Errorf("no active override has id %d", id)
	}
	override, err := NewOverride(d.base.Topology, d.overrides[index])
	if err != nil {
		return err
	}
	d.overrides = slices.Delete(d.overrides, index, index+1)
	d.overrideFields = append(d.overrideFields, getOverrideField(override.Override))
	d.next.Changes = append(d.next.Changes, fmt.Sprintf("override %d undone: %s", id, override))
	return nil
}

// Build validates the draft against its base, and returns it in encoded and decoded form. The encoded form has no
// Changes if the draft equals its base.
func (d *Draft) Build() (*message.Settings, *Settings, error) {
	previous := d.base.Topology.Deployment
	if err := d.Deployment.Validate(); err != nil {
		return nil, nil, err
	}
	continued := *previous
	if d.next.PreviousVersion != 0 {
		// In the skipped versions, a node may have been removed, and its name used again.
		continued.Nodes = nil
	}
	if err := d.Deployment.ValidateChange(&continued); err != nil {
		return nil, nil, err
	}
	data, err := d.Deployment.Marshal()
	if err != nil {
		return nil, nil, err
	}
	if err := d.addDepartingNodes(); err != nil {
		return nil, nil, err
	}
	differences, err := d.listDifferences(previous, d.Deployment)
	if err != nil {
		return nil, nil, err
	}
	for _, difference := range differences {
		d.next.Changes = append(d.next.Changes, difference.String())
	}
	if d.next.PreviousVersion == 0 {
		d.recordFieldChanges(differences)
	}
	d.next.FieldChanges = d.ranks.encode()
	d.next.ReplacedValues = appendReplacedValues(d.base.encoded.GetReplacedValues(),
		slices.Concat(differences, d.listChangedEntries(maxRankedEntryCount)))
	d.next.RemovedLedgers = d.listRemovedLedgers()
	nextTopology := topology.New(d.Deployment)
	d.next.FormerHosts = d.listFormerHosts(nextTopology)
	d.next.FormerPrices = d.listFormerPrices(nextTopology)
	d.next.FormerContracts = d.listFormerContracts()
	d.next.FormerUrlsExpireAtMs = d.findFormerURLExpiry()
	d.next.FormerBaseUrls = d.listFormerBaseURLs()
	d.next.AgentRoleChanges = d.listRoleChanges(nextTopology)
	d.next.DeploymentYaml = data
	d.next.Overrides = d.overrides
	if size := proto.Size(d.next); size > maxVersionBytes {
		return nil, nil, fmt.Errorf("the deployment and the list of its changes have %d bytes, above the limit of %d; make the change in several steps",
			size, maxVersionBytes)
	}
	decoded, err := Decode(d.next)
	if err != nil {
		return nil, nil, err
	}
	return d.next, decoded, errors.Join(decoded.requirePaths(clock.Millis(d.next.ChangedAtMs)), d.requireContinuity(decoded))
}

// listDifferences compares two deployments at the time of the draft. Caps of past windows are left out.
func (d *Draft) listDifferences(before, after *config.Deployment) ([]config.Difference, error) {
	windowStart, _ := d.getWindowBounds()
	trim := func(deployment config.Deployment) *config.Deployment {
		deployment.Budget.TrimSchedule(windowStart)
		return &deployment
	}
	return trim(*after).ListDifferences(trim(*before))
}

// requirePaths returns an error if a cohort has no allowed PoP. Expiry only allows more, so checking now suffices.
func (s *Settings) requirePaths(now clock.Millis) error {
	for _, shard := range s.Topology.Shards {
		for _, cohort := range shard.Cohorts {
			isAllowed := func(pop topology.PopID) bool { return s.IsPopAllowed(now, cohort, pop) }
			if !slices.ContainsFunc(s.Topology.Regions[shard.Region].Pops, isAllowed) {
				return fmt.Errorf("the change would leave cohort %s with no allowed PoP in its own or a neighboring region",
					s.Topology.FormatCohort(cohort))
			}
		}
	}
	return nil
}

// requireContinuity checks next against the desired voters and the windows of the base. A restored group starts with its new
// members, and BuildRebased and BuildRecovered select the windows that the edges have used.
func (d *Draft) requireContinuity(next *Settings) error {
	if d.next.PreviousVersion != 0 {
		return nil
	}
	return errors.Join(d.base.RequireQuorums(next, d.base.ListGroups()), d.requireStableWindows(next.Topology))
}
