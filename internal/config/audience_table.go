package config

import (
	"fmt"
	"maps"
	"slices"
)

// A Difference covers a whole table of the audience, because it can have thousands of entries. A merge needs the entries.
const (
	prefixesField = "audience.prefixes"
	ispByASNField = "audience.isp_by_asn"
)

func formatEntryField(table string, key any) string { return fmt.Sprint(table, ".", key) }

// ListChangedEntries returns the fields of the entries in which a differs from previous, by the field of their table.
func (a *Audience) ListChangedEntries(previous *Audience) map[string][]string {
	return map[string][]string{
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

func listChangedEntries[K, V comparable](table string, a, b map[K]V) (fields []string) {
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b)) {
		if a[key] != b[key] {
			fields = append(fields, formatEntryField(table, key))
		}
	}
	slices.Sort(fields)
	return slices.Compact(fields)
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
