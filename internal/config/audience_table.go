package config

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// A Difference covers a whole table of the audience, because it can have thousands of entries. A merge, and the check for
// an outdated file, need the entries.
const (
	prefixesField = "audience.prefixes"
	ispByASNField = "audience.isp_by_asn"
)

// TableFields are the tables whose entries have fields of their own.
var TableFields = []string{prefixesField, ispByASNField}

func formatEntryField(table string, key any) string { return fmt.Sprint(table, ".", key) }

// ListChangedEntries returns the entries in which a differs from previous, by the field of their table.
func (a *Audience) ListChangedEntries(previous *Audience) map[string][]Difference {
	return map[string][]Difference{
		prefixesField: listChangedEntries(prefixesField, a.indexPrefixes(), previous.indexPrefixes()),
		ispByASNField: listChangedEntries(ispByASNField, a.ISPByASN, previous.ISPByASN),
	}
}

func (a *Audience) indexPrefixes() map[string]AddressPrefix {
	entries := map[string]AddressPrefix{}
	for _, entry := range a.Prefixes {
		entries[entry.Prefix] = entry
	}
	return entries
}

func listChangedEntries[K, V comparable](table string, after, before map[K]V) (differences []Difference) {
	formatEntry := func(entries map[K]V, key K) string {
		if entry, found := entries[key]; found {
			return formatLeaf(entry)
		}
		return formatLeaf(nil)
	}
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(after)), maps.Keys(before)) {
		if after[key] != before[key] {
			path, oldText, newText := formatEntryField(table, key), formatEntry(before, key), formatEntry(after, key)
			differences = append(differences, Difference{path, oldText + " -> " + newText, newText + " -> ", []string{path}})
		}
	}
	slices.SortFunc(differences, func(a, b Difference) int { return cmp.Compare(a.path, b.path) })
	return slices.CompactFunc(differences, func(a, b Difference) bool { return a.path == b.path })
}

// CopyEntries gives a the entries of source whose fields are set in isCopied. One that source lacks is deleted.
func (a *Audience) CopyEntries(source *Audience, isCopied map[string]bool) {
	isCopiedPrefix := func(entry AddressPrefix) bool { return isCopied[formatEntryField(prefixesField, entry.Prefix)] }
	remaining := source.indexPrefixes()
	var prefixes []AddressPrefix
	for index, entry := range slices.Concat(a.Prefixes, source.Prefixes) {
		if copied, found := remaining[entry.Prefix]; found && isCopiedPrefix(entry) {
			prefixes = append(prefixes, copied)
			delete(remaining, entry.Prefix)
		} else if index < len(a.Prefixes) && !isCopiedPrefix(entry) {
			prefixes = append(prefixes, entry)
		}
	}
	a.Prefixes = prefixes
	ispByASN := map[uint32]string{}
	for _, audience := range []*Audience{a, source} {
		for number, isp := range audience.ISPByASN {
			if isCopied[formatEntryField(ispByASNField, number)] == (audience == source) {
				ispByASN[number] = isp
			}
		}
	}
	a.ISPByASN = ispByASN
}
