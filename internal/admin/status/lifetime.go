package status

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/nodestatus"
)

const (
	// relapseWindow is the time within which a relapse continues a finding, or one of its members.
	relapseWindow = time.Minute
	// confirmationTimeout is how long a restored finding waits for the nodes or a peer to confirm it.
	confirmationTimeout = 10 * time.Second
	// maxEscalationDuration is the time within which a notice that gets worse keeps its start.
	maxEscalationDuration = 20 * time.Second
)

// Member is one of the PoPs, ISPs, regions, shards or nodes that a finding is about.
type Member struct {
	Name        string         `json:"name"`
	Region      string         `json:"region,omitempty" doc:"Absent unless the member is a PoP, an ISP or a region."`
	ViewerCount int64          `json:"viewer_count,omitempty" doc:"The viewers of an ISP in the region when its trouble began."`
	Since       time.Time      `json:"since"`
	ResolvedAt  time.Time      `json:"resolved_at,omitzero"`
	Bitrate     *BitrateChange `json:"bitrate,omitempty" doc:"That of an ISP's viewers. Absent if their earlier bitrate is unknown."`
	// RecoveringSince is set while the member awaits enough evidence of a recovery. It is then the member's end.
	RecoveringSince time.Time `json:"-"`
}

func listNames(members []Member) (names []string) {
	for _, member := range members {
		names = append(names, member.Name)
	}
	return names
}

// SelectMoreSevere returns the more severe of a and b.
func SelectMoreSevere(a, b Severity) Severity {
	if severityRanks[b] < severityRanks[a] {
		return b
	}
	return a
}

// Summarize describes the whole course of the finding, or of it and others of its kind, which concerned names.
func (f *Finding) Summarize(names []string) string {
	if f.headline == "" || len(names) == 0 || len(names) == 1 && len(f.Members) == 1 {
		return cmp.Or(f.worstText, f.Text)
	}
	return f.headline + ": " + config.FormatNames(names)
}

func (f *Finding) hasSameKey(other Finding) bool {
	return f.Kind == other.Kind && f.Subject == other.Subject
}

func (f *Finding) findMember(name string) *Member {
	if index := slices.IndexFunc(f.Members, func(member Member) bool { return member.Name == name }); index >= 0 {
		return &f.Members[index]
	}
	return nil
}

func isContinued(resolvedAt, now time.Time) bool {
	return resolvedAt.IsZero() || now.Sub(resolvedAt) < relapseWindow
}

// isContinuedBy reports whether next, which has the same key, is the same problem. A notice that has lasted is not the
// start of a worse finding.
func (f *Finding) isContinuedBy(next *Finding, now time.Time) bool {
	hasEscalated := f.isMinor() && !next.isMinor() && now.Sub(f.Since) > maxEscalationDuration
	return isContinued(f.ResolvedAt, now) && !hasEscalated
}

// continueFrom gives a finding that was just observed the past of earlier. hasLostEvidence keeps vanished members open.
func (f *Finding) continueFrom(earlier *Finding, now time.Time, hasLostEvidence func(name string) bool) {
	f.Since = earlier.Since
	if earlier.magnitude > f.magnitude {
		f.magnitude = earlier.magnitude
		f.worstText = earlier.worstText
	}
	for _, member := range earlier.Members {
		switch current := f.findMember(member.Name); {
		case current != nil:
			// A member that knows its own start keeps that.
			if isContinued(member.ResolvedAt, now) && current.Since.Equal(now) {
				current.Since = member.Since
			}
		case member.ResolvedAt.IsZero() && hasLostEvidence(member.Name):
			f.unknownNames = earlier.unknownNames
			f.Members = append(f.Members, member)
		default:
			member.ResolvedAt = cmp.Or(member.ResolvedAt, member.RecoveringSince, now)
			f.Members = append(f.Members, member)
		}
	}
}

// dateByMembers sets Since to the first start among the open members or, in a resolved finding, among all.
func (f *Finding) dateByMembers() {
	var starts []time.Time
	for _, member := range f.Members {
		if member.ResolvedAt.IsZero() || !f.ResolvedAt.IsZero() {
			starts = append(starts, member.Since)
		}
	}
	if len(starts) > 0 {
		f.Since = slices.MinFunc(starts, time.Time.Compare)
	}
}

func (f *Finding) resolve(now time.Time) {
	f.ResolvedAt = now
	f.UnconfirmedSince = time.Time{}
	// Earlier views share the members.
	f.Members = slices.SortedStableFunc(slices.Values(f.Members), func(a, b Member) int { return a.Since.Compare(b.Since) })
	f.Text = f.Summarize(listNames(f.Members))
	for index := range f.Members {
		f.Members[index].ResolvedAt = cmp.Or(f.Members[index].ResolvedAt, f.Members[index].RecoveringSince, now)
	}
	if len(f.Members) > 0 {
		f.ResolvedAt = slices.MaxFunc(f.Members, func(a, b Member) int { return a.ResolvedAt.Compare(b.ResolvedAt) }).ResolvedAt
	}
	f.dateByMembers()
}

// updateFindings dates the open findings, and keeps those that have been resolved recently. A finding that vanishes
// together with its evidence is not resolved.
func (m *Monitor) updateFindings(cluster *Cluster, open []Finding) {
	now := cluster.Time
	unknown := listUnknown(cluster)
	for index := range open {
		finding := &open[index]
		finding.Since = now
		finding.unknownNames = unknown[evidenceByKind[finding.Kind]]
		for index := range finding.Members {
			finding.Members[index].Since = cmp.Or(finding.Members[index].Since, now)
		}
	}
	var resolved []Finding
	for _, earlier := range m.findings {
		hasLostEvidence := func(name string) bool {
			return earlier.ResolvedAt.IsZero() && !earlier.IsSuspected && (earlier.hasLostEvidence(cluster, unknown, name) || now.Sub(earlier.restoredAt) < confirmationTimeout)
		}
		if index := slices.IndexFunc(open, earlier.hasSameKey); index >= 0 && earlier.isContinuedBy(&open[index], now) {
			open[index].continueFrom(&earlier, now, hasLostEvidence)
			continue
		}
		isUnconfirmed := func(member Member) bool { return member.ResolvedAt.IsZero() && hasLostEvidence(member.Name) }
		if len(earlier.Members) == 0 && hasLostEvidence("") || slices.ContainsFunc(earlier.Members, isUnconfirmed) {
			earlier.UnconfirmedSince = cmp.Or(earlier.UnconfirmedSince, now)
			earlier.RecoveringSince = time.Time{}
			open = append(open, earlier)
			continue
		}
		if earlier.ResolvedAt.IsZero() {
			earlier.resolve(cmp.Or(earlier.RecoveringSince, now))
		}
		// A finding that lasted less than nodestatus.MaxAge is usually caused by an election, and an unready node by a restart.
		isRoutine := earlier.ResolvedAt.Sub(earlier.Since) <= nodestatus.MaxAge.Duration() || earlier.Kind == kindNodeUnready || earlier.IsSuspected
		if !isRoutine && earlier.restoredAt.IsZero() && now.Sub(earlier.ResolvedAt) < retention.Duration() {
			resolved = append(resolved, earlier)
		}
	}
	for index := range open {
		open[index].dateByMembers()
	}
	slices.SortStableFunc(open, func(a, b Finding) int { return severityRanks[a.Severity] - severityRanks[b.Severity] })
	slices.SortStableFunc(resolved, func(a, b Finding) int { return b.ResolvedAt.Compare(a.ResolvedAt) })
	m.findings = append(append([]Finding{}, open...), resolved...)
	cluster.Findings = m.findings
}

// RestoreFindings adds findings that a peer or an earlier process last saw open at their UnconfirmedSince. Their starts
// replace those that the monitor has.
func (m *Monitor) RestoreFindings(now time.Time, findings []Finding) {
	m.findings = slices.Clone(m.findings)
	for _, restored := range findings {
		if now.Sub(restored.UnconfirmedSince) < relapseWindow {
			m.links.restore(&restored)
		}
		index := slices.IndexFunc(m.findings, func(own Finding) bool { return own.ResolvedAt.IsZero() && restored.hasSameKey(own) })
		if index < 0 {
			restored.restoredAt = now
			m.findings = append(m.findings, restored)
			continue
		}
		own := &m.findings[index]
		own.Since = restored.Since
		// The monitor has missed that a PoP fell silent before its drain. Its other members are silent as planned.
		if own.Kind == kindPopSilent && own.Severity == Notice {
			own.Severity, own.Members = restored.Severity, nil
		}
		own.Members = slices.DeleteFunc(slices.Clone(own.Members), func(member Member) bool { return restored.findMember(member.Name) != nil })
		own.Members = append(own.Members, restored.Members...)
	}
}
