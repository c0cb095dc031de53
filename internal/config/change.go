package config

import (
	"cmp"
	"slices"
)

// ValidateChange returns an error if a running deployment cannot go from previous to d. Both must be valid.
//
// Identifiers are list indices, and logs, directives and slices outlive a version, so an index keeps its meaning.
func (d *Deployment) ValidateChange(previous *Deployment) error {
	root := newRootField()
	const fixed = "cannot change in a running deployment; it is %v"
	root.at("budget", "window").require(d.Budget.Window == previous.Budget.Window, fixed, previous.Budget.Window)
	const fixedAlignment = fixed + ". To move later windows, add an entry to budget.realignments"
	root.at("budget", "origin").require(d.Budget.Origin.Equal(previous.Budget.Origin), fixedAlignment, previous.Budget.Origin)
	root.at("budget", "time_zone").require(d.Budget.TimeZone == previous.Budget.TimeZone, fixedAlignment, cmp.Or(previous.Budget.TimeZone, "unset"))
	const fixedPlayer = "cannot change in a running deployment, because the outstanding grants were priced with its values; " +
		"add a channel with the new values"
	root.at("player").require(d.Player == previous.Player, fixedPlayer)
	requireAppendOnly(root.at("isps"), previous.ISPs, d.ISPs, func(name string) string { return name })
	requireAppendOnly(root.at("providers"), previous.Providers, d.Providers, func(p Provider) string {
		return p.Name + " (tier " + string(p.Tier) + ")"
	})
	requireAppendOnly(root.at("regions"), previous.Regions, d.Regions, func(r Region) string {
		return r.Name + " (shard_count " + formatValue(r.ShardCount) + ")"
	})
	requireAppendOnly(root.at("pops"), previous.Pops, d.Pops, func(p Pop) string {
		return p.Name + " (provider " + p.Provider + ", region " + p.Region + ")"
	})
	requireAppendOnly(root.at("device_classes"), previous.DeviceClasses, d.DeviceClasses, func(c DeviceClass) string { return c.Name })
	channels := d.ListChannels()
	previousChannels := previous.ListChannels()
	requireAppendOnly(root.at("channels"), previousChannels, channels, func(c Channel) string { return c.Name })
	firstListed := len(channels) - len(d.Channels)
	for index := firstListed; index < min(len(channels), len(previousChannels)); index++ {
		root.at("channels", index-firstListed, "player").require(channels[index].Player == previousChannels[index].Player, fixedPlayer)
	}

	roleByName := map[string]Role{}
	for _, node := range previous.Nodes {
		roleByName[node.Name] = node.Role
	}
	for index, node := range d.Nodes {
		role, existed := roleByName[node.Name]
		root.at("nodes", index, "role").require(!existed || role == node.Role, fixed, role)
	}
	return root.validator.Err()
}

// AppendNewEntries adds the entries of extended whose names d lacks, in the lists that ValidateChange requires to only grow.
func (d *Deployment) AppendNewEntries(extended *Deployment) {
	d.ISPs = appendNewEntries(d.ISPs, extended.ISPs, func(name string) string { return name })
	d.Providers = appendNewEntries(d.Providers, extended.Providers, func(p Provider) string { return p.Name })
	d.Regions = appendNewEntries(d.Regions, extended.Regions, func(r Region) string { return r.Name })
	d.Pops = appendNewEntries(d.Pops, extended.Pops, func(p Pop) string { return p.Name })
	d.DeviceClasses = appendNewEntries(d.DeviceClasses, extended.DeviceClasses, func(c DeviceClass) string { return c.Name })
	channels := d.ListChannels()
	d.Channels = append(d.Channels, appendNewEntries(channels, extended.Channels, func(c Channel) string { return c.Name })[len(channels):]...)
}

func appendNewEntries[T any](entries, extended []T, getName func(T) string) []T {
	hasName := map[string]bool{}
	for _, entry := range entries {
		hasName[getName(entry)] = true
	}
	return append(entries, slices.DeleteFunc(slices.Clone(extended), func(entry T) bool { return hasName[getName(entry)] })...)
}

// SortEntries gives the lists of AppendNewEntries the order of the names in reference. Other names go last.
func (d *Deployment) SortEntries(reference *Deployment) {
	sortEntries(d.ISPs, reference.ISPs, func(name string) string { return name })
	sortEntries(d.Providers, reference.Providers, func(p Provider) string { return p.Name })
	sortEntries(d.Regions, reference.Regions, func(r Region) string { return r.Name })
	sortEntries(d.Pops, reference.Pops, func(p Pop) string { return p.Name })
	sortEntries(d.DeviceClasses, reference.DeviceClasses, func(c DeviceClass) string { return c.Name })
	sortEntries(d.Channels, reference.ListChannels(), func(c Channel) string { return c.Name })
}

func sortEntries[T any](entries, reference []T, getName func(T) string) {
	indexByName := map[string]int{}
	for index, entry := range reference {
		indexByName[getName(entry)] = index - len(reference)
	}
	slices.SortStableFunc(entries, func(a, b T) int { return cmp.Compare(indexByName[getName(a)], indexByName[getName(b)]) })
}

func requireAppendOnly[T any](list field, previous, next []T, formatIdentity func(T) string) {
	for index, entry := range previous {
		expected := formatIdentity(entry)
		if !list.require(index < len(next), "%s was removed; a running deployment only appends to this list", expected) {
			return
		}
		actual := formatIdentity(next[index])
		list.at(index).require(actual == expected,
			"is %s, expected %s; a running deployment only appends to this list", actual, expected)
	}
}
