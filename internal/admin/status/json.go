package status

import (
	"encoding/json"
	"slices"
)

// The JSON members that depend on a Coverage, or on a PoP's report.
var (
	audienceMembers    = []string{"viewer_count", "passive_count", "stalled_count", "stall_ratio", "mean_bitrate_kbps", "bitrate_viewer_count", "unmeasured_share", "premium_share", "dollars_per_hour"}
	popAudienceMembers = slices.Concat(audienceMembers, []string{"departures_per_second", "arrivals_per_second"})
	edgeMembers        = []string{"waiting_count", "moves_per_second"}
	reportMembers      = []string{"capacity_kbps", "estimated_capacity_kbps", "load_kbps", "headroom", "level_kbps"}
	shardMembers       = []string{"epoch", "batch_number", "events_per_second", "is_budget_confirmed"}
	// outlookMembers have no last known value, unlike spent_dollars.
	outlookMembers = []string{"estimated_dollars", "committed_dollars", "overhead_dollars", "lowest_cap_dollars", "forecast_dollars", "level_kbps", "enforced_viewer_count", "manifest_viewer_count"}
)

// MarshalJSON omits the unknown figures, so that no client takes one for 0.
func (c *Cluster) MarshalJSON() ([]byte, error) {
	type plainCluster Cluster
	budget := omitUnless(c.Budget.Coverage.IsCurrent(), c.Budget, outlookMembers)
	view := struct {
		*plainCluster
		Audience any   `json:"audience"`
		Budget   any   `json:"budget"`
		Regions  []any `json:"regions"`
		Channels []any `json:"channels"`
		Pops     []any `json:"pops"`
		Shards   []any `json:"shards"`
	}{
		plainCluster: (*plainCluster)(c), Audience: OmitUnknown(c.Audience),
		Budget: omitUnless(c.Budget.Coverage.State != CoverageUnknown, budget, []string{"spent_dollars"}),
	}
	for _, region := range c.Regions {
		view.Regions = append(view.Regions, omitUnless(region.Coverage.IsCurrent(), region, audienceMembers))
	}
	for _, channel := range c.Channels {
		view.Channels = append(view.Channels, omitUnless(channel.Coverage.IsCurrent(), channel, audienceMembers))
	}
	for _, pop := range c.Pops {
		view.Pops = append(view.Pops, omitUnless(pop.HasCurrentReport(), omitUnless(pop.Coverage.IsCurrent(), pop, popAudienceMembers), reportMembers))
	}
	for _, shard := range c.Shards {
		view.Shards = append(view.Shards, omitUnless(shard.Coverage.IsCurrent(), shard, shardMembers))
	}
	return json.Marshal(omitUnless(c.Audience.Coverage.IsCurrent(), view, edgeMembers))
}

// OmitUnknown returns a value whose JSON is that of audience without unknown figures.
func OmitUnknown(audience Audience) any {
	return omitUnless(audience.Coverage.IsCurrent(), audience, audienceMembers)
}

func omitUnless(isKnown bool, object any, members []string) any {
	if isKnown {
		return object
	}
	return reducedObject{object, members}
}

// reducedObject marshals like object, but without omittedMembers.
type reducedObject struct {
	object         any
	omittedMembers []string
}

func (r reducedObject) MarshalJSON() ([]byte, error) {
	data, err := json.Marshal(r.object)
	if err != nil {
		return nil, err
	}
	var members map[string]json.RawMessage
	if err := json.Unmarshal(data, &members); err != nil {
		return nil, err
	}
	for _, name := range r.omittedMembers {
		delete(members, name)
	}
	return json.Marshal(members)
}
