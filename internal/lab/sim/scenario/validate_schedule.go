package scenario

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config"
)

// eventFields lists, for each event type, its required and optional fields beyond at, for and ramp.
var eventFields = map[EventType]struct{ required, optional []string }{
	EventPopCapacity:   {[]string{"pops", "factor"}, []string{"silent"}},
	EventPopDown:       {[]string{"pops"}, nil},
	EventPeering:       {[]string{"cohorts", "pops"}, []string{"factor", "error_rate"}},
	EventAccess:        {[]string{"cohorts", "factor"}, nil},
	EventSurge:         {[]string{"cohorts", "factor"}, nil},
	EventTelemetryLoss: {[]string{"cohorts"}, []string{"fraction", "delay"}},
	EventPause:         {[]string{"cohorts", "fraction"}, nil},
	EventBlackhole:     {[]string{"cohorts", "pops", "fraction"}, nil},
	EventSlowRequests:  {[]string{"cohorts", "pops", "fraction", "delay"}, nil},
	EventFrozenReports: {[]string{"pops"}, nil},
	EventSteeringLoss:  {[]string{"cohorts", "fraction"}, nil},
	EventRejoin:        {[]string{"cohorts", "fraction"}, nil},
	EventReportFlood:   {[]string{"cohorts", "factor"}, nil},
}

func (v *validator) validateEvents() {
	if len(v.Events) == 0 || !v.requireLength("events", len(v.Events), 0, maxListLength) {
		return
	}
	popNames := v.ListPopNames()
	cohortNames := v.Topology.ListCohortNames()
	for index, event := range v.Events {
		prefix := fmt.Sprintf("events[%d].", index)
		v.validateEventFields(prefix, event)
		requireRange(v, prefix+"at", event.At, 0, maxDuration)
		requireRange(v, prefix+"for", event.For, 0, maxDuration)
		requireRange(v, prefix+"ramp", event.Ramp, 0, maxDuration)
		requireRange(v, prefix+"error_rate", event.ErrorRate, 0, 1)
		requireRange(v, prefix+"fraction", event.Fraction, 0, 1)
		requireRange(v, prefix+"delay", event.Delay, 0, 5*time.Minute)
		if event.Factor != nil {
			requireRange(v, prefix+"factor", *event.Factor, 0, 100)
			v.Require(event.Type != EventReportFlood || *event.Factor >= 1, prefix+"factor", "must be at least 1 for type %s", event.Type)
		}
		v.requireMatch(prefix+"pops", event.Pops, popNames)
		v.requireMatch(prefix+"cohorts", event.Cohorts, cohortNames)
	}
	if v.Err() == nil {
		v.validateSurges(cohortNames)
	}
}

// validateSurges limits the audience that overlapping surges can reach, which is what memory grows with.
func (v *validator) validateSurges(cohortNames []string) {
	matchesBySurge := make([][]bool, len(v.Events))
	for index, event := range v.Events {
		if event.Type == EventSurge && *event.Factor > 1 {
			matchesBySurge[index] = MatchNames(event.Cohorts, cohortNames)
		}
	}
	for index, event := range v.Events {
		if matchesBySurge[index] == nil {
			continue
		}
		cohortViewers := v.ListCohortViewers()
		viewers := 0.0
		for otherIndex, other := range v.Events {
			other.Ramp = 0
			if other.ComputeIntensity(event.At) == 0 {
				continue
			}
			for cohort, matches := range matchesBySurge[otherIndex] {
				if matches {
					cohortViewers[cohort] *= *other.Factor
				}
			}
		}
		for _, count := range cohortViewers {
			viewers += count
		}
		v.Require(viewers <= maxViewerCount, fmt.Sprintf("events[%d].factor", index),
			"the surges raise the peak audience to %.0f viewers, above the limit of %d", viewers, maxViewerCount)
	}
}

func (v *validator) validateEventFields(prefix string, event Event) {
	fields, isKnown := eventFields[event.Type]
	if !v.Require(isKnown, prefix+"type", "%q is not one of %v", event.Type, slices.Sorted(maps.Keys(eventFields))) {
		return
	}
	for _, field := range []struct {
		name  string
		isSet bool
	}{
		{"pops", event.Pops != ""}, {"cohorts", event.Cohorts != ""}, {"factor", event.Factor != nil}, {"silent", event.Silent},
		{"error_rate", event.ErrorRate != 0}, {"fraction", event.Fraction != 0}, {"delay", event.Delay != 0},
	} {
		if slices.Contains(fields.required, field.name) {
			v.Require(field.isSet, prefix+field.name, "is required for type %s", event.Type)
		} else if !slices.Contains(fields.optional, field.name) {
			v.Require(!field.isSet, prefix+field.name, "is invalid for type %s", event.Type)
		}
	}
}

func (v *validator) requireMatch(field, pattern string, names []string) {
	if _, err := path.Match(pattern, ""); pattern != "" && v.Require(err == nil, field, "%q: %v", pattern, err) {
		v.Require(slices.Contains(MatchNames(pattern, names), true), field,
			"%q matches nothing; the names run from %s to %s", pattern, names[0], names[len(names)-1])
	}
}

func (v *validator) validateFaults() {
	v.requireLength("faults", len(v.Faults), 0, maxListLength)
	for index, fault := range v.Faults {
		prefix := fmt.Sprintf("faults[%d].", index)
		v.Require(slices.Contains([]FaultType{FaultKill, FaultPause, FaultPartition, FaultClockSkew}, fault.Type), prefix+"type",
			"%q is not one of kill, pause, partition, clock_skew", fault.Type)
		requireRange(v, prefix+"at", fault.At, 0, maxDuration)
		requireRange(v, prefix+"for", fault.For, 0, maxDuration)
		v.Require(slices.Contains([]Disk{"", DiskKeep, DiskEmpty, DiskOld}, fault.Disk), prefix+"disk", "%q is not one of keep, empty, old", fault.Disk)
		v.Require(fault.Disk == "" || fault.Type == FaultKill, prefix+"disk", "is valid only for type kill")
		v.Require(len(fault.From) == 0 || fault.Type == FaultPartition, prefix+"from", "is valid only for type partition")
		v.Require(slices.Contains([]Direction{"", DirectionOutgoing, DirectionIncoming}, fault.Direction), prefix+"direction",
			"%q is not one of outgoing, incoming", fault.Direction)
		v.Require(fault.Direction == "" || fault.Type == FaultPartition, prefix+"direction", "is valid only for type partition")
		if fault.Every != 0 || fault.RepeatCount != 0 {
			requireRange(v, prefix+"times", fault.RepeatCount, 2, maxListLength)
			v.Require(fault.For > 0 && fault.For < fault.Every && fault.Every <= maxDuration, prefix+"every",
				"%v must exceed for, which is required and is %v, and be at most %v", fault.Every, fault.For, maxDuration)
			v.Require(fault.Disk != DiskOld, prefix+"disk", "old cannot be combined with every")
		}
		v.Require((fault.Offset != 0) == (fault.Type == FaultClockSkew), prefix+"offset", "is required for type clock_skew, and invalid for other types")
		for roleIndex, role := range fault.From {
			v.requireRole(fmt.Sprintf("%sfrom[%d]", prefix, roleIndex), role)
		}
		v.requireLength(prefix+"targets", len(fault.Targets), 1, maxListLength)
		for targetIndex, target := range fault.Targets {
			v.validateTarget(fmt.Sprintf("%stargets[%d].", prefix, targetIndex), target)
		}
	}
}

func (v *validator) validateTarget(prefix string, target Target) {
	if !v.requireRole(prefix+"role", target.Role) {
		return
	}
	v.Require(target.Leader == (target.Count == 0), prefix+"count", "exactly one of count and leader is required")
	v.Require(!target.Leader || target.Role == config.RoleController || target.Role == config.RoleLedger, prefix+"leader",
		"role %s has no leader", target.Role)
	cluster := v.ResolveCluster()
	nodeCount := cluster.countNodes(target.Role)
	if target.Site != "" {
		index := slices.Index(cluster.Sites, target.Site)
		v.Require(!target.Leader, prefix+"site", "site cannot be combined with leader")
		v.Require(index >= 0 && index < nodeCount, prefix+"site", "no node with role %s is in site %q; the sites are %v", target.Role, target.Site, cluster.Sites)
		nodeCount = numeric.DivideRoundingUp(nodeCount-index, max(1, len(cluster.Sites)))
	}
	if target.Region != "" {
		v.Require(target.Role == config.RoleEdge && target.Site == "" && target.Count == CountAll, prefix+"region",
			"region needs role edge and count all, and cannot be combined with site")
		isKnown := false
		for index := range v.Topology.Regions {
			isKnown = isKnown || FormatRegion(index) == target.Region
		}
		v.Require(isKnown, prefix+"region", "%q is not one of %s to %s", target.Region, FormatRegion(0), FormatRegion(v.Topology.Regions-1))
	}
	if target.Shard != nil {
		v.Require(target.Role == config.RoleController && !target.Leader && target.Site == "", prefix+"shard",
			"shard needs role controller, and cannot be combined with leader or site")
		requireRange(v, prefix+"shard", *target.Shard, 0, cluster.Shards-1)
		nodeCount = cluster.Replicas
	}
	v.Require(target.Count >= CountAll && int(target.Count) <= nodeCount, prefix+"count",
		"%d is outside the range 1 to %d, the number of nodes with role %s; the cluster section sets that number", target.Count, nodeCount, target.Role)
}

func (v *validator) requireRole(field string, role config.Role) bool {
	return v.Require(slices.Contains(config.Roles, role), field, "%q is not one of %v", role, config.Roles)
}
