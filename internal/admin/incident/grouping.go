package incident

import (
	"slices"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/admin/timeline"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
)

// findRelatedIncident returns the incident that observed continues as a relapse, or else one that it is related to, or nil.
// isWidespread means that several entries of its category have no incident.
func (t *Tracker) findRelatedIncident(layout *topology.Topology, observed *observation, isWidespread bool) (related *Incident, isRelapse bool) {
	entry := &observed.entry
	for _, incident := range t.incidents {
		if !incident.Overlaps(entry.Since.Add(-groupingWindow), time.Time{}) {
			continue
		}
		// A symptom alone does not reopen an incident that has a cause.
		canReopen := incident.IsOpen() || (!rules[entry.Kind].isSymptom || rules[incident.Cause].isSymptom) && !observed.isWiderThan(incident)
		isContinued := func(earlier Entry) bool {
			hasSameSubject := isSameCategory(observed.category, incident.Category) && entry.Name != "" && earlier.Name == entry.Name
			return (hasSameSubject || earlier.getKey() == entry.getKey()) && !incident.isSideEffect(earlier)
		}
		if canReopen && slices.ContainsFunc(incident.Entries, isContinued) {
			return incident, true
		}
		if related == nil && incident.isRelated(layout, observed, isWidespread) {
			related = incident
		}
	}
	return related, false
}

// isWiderThan reports whether the entry of o began together with another member of its finding that incident lacks, and so
// has another cause. A relapse can spread its symptoms and its congestion, so those are never wider.
func (o *observation) isWiderThan(incident *Incident) bool {
	rule := rules[o.entry.Kind]
	return !rule.isSymptom && !rule.isVolatile && slices.ContainsFunc(o.finding.Members, func(member status.Member) bool {
		return member.Since.Sub(o.entry.Since).Abs() <= maxMemberDelay && !incident.hasName(member.Name)
	})
}

// isRelated reports whether observed may have the cause of i.
func (i *Incident) isRelated(layout *topology.Topology, observed *observation, isWidespread bool) bool {
	entry := &observed.entry
	hasCloseStart, sharesPopFault := false, false
	for index, other := range i.Entries {
		// A further finding about the same subject is no new failure.
		isFirst := slices.IndexFunc(i.Entries, func(first Entry) bool { return first.Name == other.Name }) == index
		hasCloseStart = hasCloseStart || isFirst && entry.Since.Sub(other.Since).Abs() <= groupingWindow
		sharesPopFault = sharesPopFault || isFirst && observed.sharesPopFault(layout, &other, isWidespread)
	}
	switch {
	case !i.Overlaps(entry.Since, time.Time{}):
		return false
	case observed.category == "":
		// The finding of an ISP's fault outlasts its harm, so it explains no later symptom of the whole region.
		isExplained := hasCloseStart || rules[i.Cause].scope != timeline.ScopeISP || rules[entry.Kind].scope == timeline.ScopeISP && i.hasName(entry.Name)
		return isExplained && i.coversRegion(entry.Region) || i.Category == "" && hasCloseStart
	case i.Category == "":
		return hasCloseStart && i.coversRegion(entry.Region)
	case rules[entry.Kind].category == categoryPops:
		return sharesPopFault
	default:
		return observed.category == i.Category && (hasCloseStart || rules[entry.Kind].isSymptom)
	}
}

// sharesPopFault reports whether one cause may explain both other and o, which is about a PoP. Within a provider, a fault spreads
// as more of its kind, or as congestion. Providers share only an origin or a site, whose failure shows on all of them at once.
func (o *observation) sharesPopFault(layout *topology.Topology, other *Entry, isWidespread bool) bool {
	gap, isSameKind := o.entry.Since.Sub(other.Since).Abs(), o.entry.Kind == other.Kind
	if findCategory(layout, other) == o.category {
		return gap <= simultaneityWindow || gap <= groupingWindow && (isSameKind || rules[o.entry.Kind].isVolatile)
	}
	return isSameKind && gap <= simultaneityWindow && (isWidespread || o.entry.Region == other.Region)
}

// describeProviders sets the category from the providers of failedPops, and the summary too if there are several.
func (i *Incident) describeProviders(layout *topology.Topology, failedPops []string) {
	var providers []string
	for _, name := range failedPops {
		providers = append(providers, findProvider(layout, name))
	}
	slices.Sort(providers)
	if providers = slices.Compact(providers); len(providers) == 1 {
		i.Category = categoryPops + "/" + providers[0]
	} else if len(providers) > 1 {
		i.Category = categoryPops
		i.Summary = "PoPs of several providers failed at once, so the cause may be an origin or a site that they share: " + config.FormatNames(failedPops)
	}
}
