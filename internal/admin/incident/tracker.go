package incident

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/admin/timeline"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
)

const (
	// Retention is how long an incident is kept after its end.
	Retention = 7 * 24 * time.Hour
	// defaultMinDuration is how long a finding must last to count. Elections and restarts take less.
	defaultMinDuration = 6 * time.Second
	// minVolatileDuration is how long a volatile finding must last to start an incident without stalls or another finding.
	minVolatileDuration = status.MinVolatileDuration
	// groupingWindow is the time within which findings are related, and within which a relapse continues an incident.
	groupingWindow = time.Minute
	// simultaneityWindow is the time within which the findings of one sudden fault begin.
	simultaneityWindow = 10 * time.Second
	// maxMemberDelay is the time within which a finding lists all members that failed at the same instant.
	maxMemberDelay = 2 * time.Second
	// maxReconnectDelay is the time after a partition by which every running node reports again.
	maxReconnectDelay = 30 * time.Second
)

// Tracker turns a series of views into incidents. The zero value is ready to use. It is not safe for concurrent use.
type Tracker struct {
	// incidents is sorted by start, newest first.
	incidents []*Incident
	// runs has the latest run of each entry that was confirmed within groupingWindow.
	runs map[entryKey]run
	// observedAt is the time of the previous view.
	observedAt time.Time
	// minorityAt is the time of the last view in which at most half of the nodes reported.
	minorityAt time.Time
}

// observation is an open entry, with the finding that it is part of.
type observation struct {
	entry    Entry
	finding  *status.Finding
	category string
}

// Observe updates the incidents from cluster. Call it once a nodestatus.Interval.
func (t *Tracker) Observe(cluster *status.Cluster, layout *topology.Topology, frames timeline.Frames) {
	now := cluster.Time
	if cluster.ComputeReportingShare() <= 0.5 {
		t.minorityAt = now
	}
	service := timeline.FindSeries(layout.Deployment, timeline.ScopeService)
	// A deployment that is still being set up has findings, but no incidents.
	isInService := cluster.Audience.ViewerCount > 0 || slices.ContainsFunc(frames, func(frame *message.TimelineFrame) bool { return service(frame).Viewers > 0 })
	observations := map[*Incident][]observation{}
	current := listObservations(cluster, layout)
	countByCategory := map[string]int{}
	for _, observed := range current {
		// A fault that already has its incident confirms no later finding.
		if observed.finding.UnconfirmedSince.IsZero() && t.findOpenIncident(observed.entry.getKey()) == nil {
			countByCategory[observed.category]++
		}
	}
	t.updateRuns(now, current)
	for _, observed := range current {
		incident := t.findOpenIncident(observed.entry.getKey())
		// Only current data that names a cause starts or reopens an incident.
		if incident == nil && isInService && observed.finding.UnconfirmedSince.IsZero() && !observed.finding.IsSuspected {
			incident = t.assignIncident(cluster, layout, &observed, countByCategory[observed.category])
		}
		if incident != nil {
			incident.addEntry(observed.entry)
			observations[incident] = append(observations[incident], observed)
		}
	}
	for _, incident := range t.incidents {
		if incident.IsOpen() || len(observations[incident]) > 0 {
			incident.update(cluster, layout, observations[incident], now.Sub(t.minorityAt) > maxReconnectDelay)
		} else if now.Sub(incident.EndedAt) > groupingWindow {
			continue
		}
		incident.UpdatedAt = now
		incident.Impact = cmp.Or(incident.measureImpact(now, layout.Deployment, frames), incident.Impact)
	}
	t.incidents = slices.DeleteFunc(t.incidents, func(incident *Incident) bool { return !incident.Overlaps(now.Add(-Retention), time.Time{}) })
	t.sortIncidents()
}

func (t *Tracker) sortIncidents() {
	slices.SortStableFunc(t.incidents, func(a, b *Incident) int { return b.StartedAt.Compare(a.StartedAt) })
}

// listObservations returns causes before symptoms.
func listObservations(cluster *status.Cluster, layout *topology.Topology) []observation {
	var causes, symptoms []observation
	for index := range cluster.Findings {
		finding := &cluster.Findings[index]
		rule, formsIncident := rules[finding.Kind]
		if !formsIncident || !finding.ResolvedAt.IsZero() || rule.category == categoryPops && finding.Severity == status.Notice && !finding.IsSuspected {
			continue
		}
		members := finding.Members
		if len(members) == 0 || rule.isSymptom && rule.scope == "" {
			members = []status.Member{{Since: finding.Since}}
		}
		for _, member := range members {
			member.RecoveringSince = cmp.Or(finding.RecoveringSince, member.RecoveringSince)
			entry := Entry{Kind: finding.Kind, Subject: finding.Subject, Member: member, Severity: finding.Severity, Text: finding.Text}
			if pop, found := layout.FindPop(member.Name); found && int(pop) < len(cluster.Pops) {
				entry.MissingCount = cluster.Pops[pop].MissingCount
			}
			observed := observation{entry, finding, findCategory(layout, &entry)}
			switch {
			case !member.ResolvedAt.IsZero():
			case rule.isSymptom:
				symptoms = append(symptoms, observed)
			default:
				causes = append(causes, observed)
			}
		}
	}
	return append(causes, symptoms...)
}

func (t *Tracker) findOpenIncident(key entryKey) *Incident {
	for _, incident := range t.incidents {
		if entry := incident.findEntry(key); incident.IsOpen() && entry != nil && entry.ResolvedAt.IsZero() {
			return incident
		}
	}
	return nil
}

// assignIncident returns the incident to which the entry of observed belongs, which may be new, or nil if it does not count.
// relatedCount is the number of entries of its category that have no incident. It dates the entry by its present run.
func (t *Tracker) assignIncident(cluster *status.Cluster, layout *topology.Topology, observed *observation, relatedCount int) *Incident {
	now, entry := cluster.Time, &observed.entry
	rule, current := rules[entry.Kind], t.runs[entry.getRunKey()]
	requiredDuration := minVolatileDuration
	if relatedCount >= status.MinCorrelatedCount {
		requiredDuration = defaultMinDuration
	}
	hasLasted := now.Sub(current.startedAt) >= cmp.Or(rule.minDuration, defaultMinDuration)
	standsAlone := !rule.isVolatile || now.Sub(current.first) >= requiredDuration
	if entry.Since.Before(current.startedAt) {
		entry.Since = current.startedAt
	}
	related, isRelapse := t.findRelatedIncident(layout, observed, relatedCount >= status.MinCorrelatedCount)
	canStart := hasLasted && standsAlone && (!isRelapse || now.Sub(current.first) >= maxMemberDelay)
	// Only a finding that would start an incident changes one that has ended.
	canJoin := related != nil && related.IsOpen() && (hasLasted || isRelapse)
	if !canStart && !canJoin {
		return nil
	}
	if related == nil {
		related = &Incident{Source: cluster.Source, StartedAt: current.startedAt, Severity: status.Notice}
		t.incidents = slices.Insert(t.incidents, 0, related)
	}
	related.Category = cmp.Or(related.Category, observed.category)
	return related
}

// findEntry returns the last entry with key, or nil.
func (i *Incident) findEntry(key entryKey) *Entry {
	for index := range slices.Backward(i.Entries) {
		if i.Entries[index].getKey() == key {
			return &i.Entries[index]
		}
	}
	return nil
}

// addEntry adds entry, or continues the last one with its key if that has not ended for defaultMinDuration.
func (i *Incident) addEntry(entry Entry) {
	if earlier := i.findEntry(entry.getKey()); earlier != nil && (earlier.ResolvedAt.IsZero() || entry.Since.Sub(earlier.ResolvedAt) < defaultMinDuration) {
		earlier.ResolvedAt = time.Time{}
		earlier.Severity, earlier.Text, earlier.RecoveringSince = entry.Severity, entry.Text, entry.RecoveringSince
		earlier.Bitrate = cmp.Or(entry.Bitrate, earlier.Bitrate)
		return
	}
	i.Entries = append(i.Entries, entry)
	if start := entry.Since.Add(-rules[entry.Kind].lag); start.Before(i.StartedAt) {
		i.StartedAt = start
	}
}

// update resolves the entries that observations lack, and describes the incident by the others.
func (i *Incident) update(cluster *status.Cluster, layout *topology.Topology, observations []observation, hasMajority bool) {
	isObserved := map[entryKey]bool{}
	for _, observed := range observations {
		isObserved[observed.entry.getKey()] = true
	}
	for index := range i.Entries {
		if entry := &i.Entries[index]; !isObserved[entry.getKey()] {
			entry.ResolvedAt = cmp.Or(entry.ResolvedAt, entry.RecoveringSince, i.UpdatedAt)
			entry.Severity, entry.Text = "", ""
		}
	}
	i.UpdatedAt = cluster.Time
	i.UnconfirmedSince = time.Time{}
	if len(observations) == 0 {
		i.EndedAt = slices.MaxFunc(i.Entries, func(a, b Entry) int { return a.ResolvedAt.Compare(b.ResolvedAt) }).ResolvedAt
		return
	}
	i.EndedAt = time.Time{}
	i.Cause = i.findCause()
	i.LateViewerCount = max(i.LateViewerCount, cluster.CountLateViewers())
	if slices.ContainsFunc(observations, func(observed observation) bool { return observed.finding.UnconfirmedSince.IsZero() }) {
		i.ObservedSeconds += cluster.ComputeReportingShare()
	} else {
		i.UnconfirmedSince = observations[0].finding.UnconfirmedSince
	}
	i.HasMajority = i.UnconfirmedSince.IsZero() && hasMajority
	for _, observed := range observations {
		i.Severity = status.SelectMoreSevere(i.Severity, observed.finding.Severity)
	}
	names := i.listFailedNames()
	isCause := func(observed observation) bool {
		// An unconfirmed finding may be an adopted one, whose text lacks the members that have recovered.
		return observed.entry.Kind == i.Cause && (observed.entry.Name == "" || slices.Contains(names, observed.entry.Name)) &&
			observed.finding.UnconfirmedSince.IsZero()
	}
	if index := slices.IndexFunc(observations, isCause); index >= 0 {
		i.Summary = observations[index].finding.Summarize(names)
	}
	if rules[i.Cause].category == categoryPops {
		i.describeProviders(layout, names)
	}
}

// ListIncidents returns copies of the incidents that isSelected accepts, newest first.
func (t *Tracker) ListIncidents(isSelected func(*Incident) bool) []Incident {
	incidents := []Incident{}
	for _, incident := range t.incidents {
		if isSelected(incident) {
			copied := *incident
			copied.Entries = slices.Clone(incident.Entries)
			incidents = append(incidents, copied)
		}
	}
	return incidents
}
