package incident

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"

	"kiwara.example/steer/internal/admin/status"
)

// minObservedLead is the number of seconds by which a record must be better observed to replace an open one, or to reopen one. Ledgers
// sample at different instants, so a smaller lead means nothing.
const minObservedLead = 2

// Merge takes ownership of the records of a file or a peer. It returns the open findings of those that it adopts, which
// the caller must pass to status.Monitor.RestoreFindings so that only evidence resolves them.
func (t *Tracker) Merge(records []Incident) (open []status.Finding) {
	// Records from one source are distinct incidents, so they are not compared with each other.
	var adopted []*Incident
	// One own record may cover several of them, and must not keep any out once the best has replaced it.
	slices.SortStableFunc(records, func(a, b Incident) int { return cmp.Compare(b.ObservedSeconds, a.ObservedSeconds) })
	for _, record := range records {
		isAsWellObserved := func(own *Incident) bool { return record.isSameIncident(own) && !record.supersedes(own) }
		if slices.ContainsFunc(t.incidents, isAsWellObserved) {
			continue
		}
		t.incidents = slices.DeleteFunc(t.incidents, record.isSameIncident)
		// This ledger has yet to confirm an open record.
		record.HasMajority = record.HasMajority && !record.IsOpen()
		adopted = append(adopted, &record)
		open = append(open, record.listOpenFindings()...)
	}
	t.incidents = append(t.incidents, adopted...)
	t.sortIncidents()
	return open
}

// supersedes reports whether i should replace own, which describes the same incident. Ended records have a total order,
// so that all ledgers keep the same one.
func (i *Incident) supersedes(own *Incident) bool {
	switch lead := i.ObservedSeconds - own.ObservedSeconds; {
	case i.HasMajority != own.HasMajority && (i.confirmsEndOf(own) || own.confirmsEndOf(i)):
		return i.HasMajority
	case i.IsOpen():
		return lead >= minObservedLead
	case own.IsOpen():
		return lead > -minObservedLead
	default:
		encoded, _ := json.Marshal(i)
		ownEncoded, _ := json.Marshal(own)
		return cmp.Or(cmp.Compare(lead, 0), i.UpdatedAt.Compare(own.UpdatedAt), bytes.Compare(encoded, ownEncoded)) > 0
	}
}

// confirmsEndOf reports whether the ledger of i saw the nodes return, and other has no later fault. To a ledger that is cut off,
// they stay silent until the partition ends.
func (i *Incident) confirmsEndOf(other *Incident) bool {
	isLaterFault := func(entry Entry) bool { return !rules[entry.Kind].isSymptom && entry.Since.After(i.EndedAt) }
	return i.Category == categoryControlPlane && !i.IsOpen() && i.HasMajority && !slices.ContainsFunc(other.Entries, isLaterFault)
}

func (i *Incident) isSameIncident(other *Incident) bool {
	// An open record says nothing about the time after its last update.
	if !isSameCategory(i.Category, other.Category) || i.StartedAt.After(cmp.Or(other.EndedAt, other.UpdatedAt)) || other.StartedAt.After(cmp.Or(i.EndedAt, i.UpdatedAt)) {
		return false
	}
	isShared := func(entry Entry) bool {
		return i.findEntry(entry.getKey()) != nil || entry.Name != "" && i.hasName(entry.Name)
	}
	return i.namesSourceOf(other) || other.namesSourceOf(i) || slices.ContainsFunc(other.Entries, isShared)
}

// namesSourceOf reports whether the ledger that began other was then silent according to i. The two sides of a partition
// each name the other's nodes.
func (i *Incident) namesSourceOf(other *Incident) bool {
	return other.Source != "" && slices.ContainsFunc(i.Entries, func(entry Entry) bool {
		return entry.Name == other.Source && entry.Since.Sub(other.StartedAt) <= defaultMinDuration &&
			(entry.ResolvedAt.IsZero() || !entry.ResolvedAt.Before(other.StartedAt))
	})
}

func (i *Incident) listOpenFindings() (findings []status.Finding) {
	for _, entry := range i.Entries {
		if !entry.ResolvedAt.IsZero() {
			continue
		}
		finding := status.Finding{
			Kind: entry.Kind, Severity: cmp.Or(entry.Severity, i.Severity), Subject: entry.Subject, Text: cmp.Or(entry.Text, i.Summary), Since: entry.Since,
			UnconfirmedSince: cmp.Or(i.UnconfirmedSince, i.UpdatedAt),
		}
		if entry.Name != "" {
			finding.Members = []status.Member{entry.Member}
		}
		findings = append(findings, finding)
	}
	return findings
}
