package config

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v4"
)

// maxLeafLength abbreviates long values, such as a table of address prefixes.
const maxLeafLength = 120

// Difference is one changed field.
type Difference struct {
	path, change string
	// inversePrefix starts the description of any change that this one reverts.
	inversePrefix string
}

// String describes d, as in "budget.cap_dollars: 900 -> 450".
func (d Difference) String() string { return d.path + ": " + d.change }

// Overlaps reports whether the Difference with this description is in the field of d, in a part of it, or in its parent.
func (d Difference) Overlaps(description string) bool {
	path, _, _ := strings.Cut(description, ": ")
	return strings.HasPrefix(path+".", d.path+".") || strings.HasPrefix(d.path, path+".")
}

// GetNewValue identifies the field and the value that d gives it, in the form of FindReplacedValue.
func (d Difference) GetNewValue() string { return d.path + ": " + d.inversePrefix }

// FindReplacedValue identifies the field and the value that the Difference with this description replaced.
func FindReplacedValue(description string) string {
	return strings.SplitAfterN(description, " -> ", 2)[0]
}

// ListDifferences returns each field in which d differs from previous.
func (d *Deployment) ListDifferences(previous *Deployment) ([]Difference, error) {
	var trees [2]any
	for index, deployment := range []*Deployment{previous, d} {
		data, err := deployment.Marshal()
		if err != nil {
			return nil, err
		}
		if err := yaml.Load(data, &trees[index]); err != nil {
			return nil, err
		}
	}
	return appendDifferences(nil, "", trees[0], trees[1]), nil
}

func appendDifferences(differences []Difference, path string, before, after any) []Difference {
	beforeChildren := getChildren(before)
	afterChildren := getChildren(after)
	switch {
	case fmt.Sprint(before) == fmt.Sprint(after):
		return differences
	case before == nil && isNamedEntry(after):
		return append(differences, Difference{path[1:], "added", "removed"})
	case after == nil && isNamedEntry(before):
		return append(differences, Difference{path[1:], "removed", "added"})
	case len(beforeChildren)+len(afterChildren) == 0:
		return append(differences, Difference{path[1:], formatLeaf(before) + " -> " + formatLeaf(after), formatLeaf(after) + " -> "})
	}
	keys := slices.AppendSeq(slices.Collect(maps.Keys(beforeChildren)), maps.Keys(afterChildren))
	slices.Sort(keys)
	earlierCount := len(differences)
	for _, key := range slices.Compact(keys) {
		differences = appendDifferences(differences, path+"."+key, beforeChildren[key], afterChildren[key])
	}
	if len(differences) == earlierCount {
		return append(differences, Difference{path[1:], "reordered", "reordered"})
	}
	return differences
}

// getChildren returns the fields of a mapping, or the entries of a list by name or start time. Other values have none.
func getChildren(value any) map[string]any {
	children, _ := value.(map[string]any)
	if list, isList := value.([]any); isList {
		children = map[string]any{}
		for _, entry := range list {
			if name, isName := entry.(string); isName {
				children[name] = map[string]any{"name": name}
			} else if isNamedEntry(entry) {
				children[fmt.Sprint(getChildren(entry)["name"])] = entry
			} else if from := getChildren(entry)["from"]; from != nil {
				amounts := maps.Clone(getChildren(entry))
				delete(amounts, "from")
				children[formatValue(from)] = amounts
			}
		}
	}
	return children
}

func isNamedEntry(value any) bool {
	fields, _ := value.(map[string]any)
	return fields["name"] != nil
}

func formatLeaf(value any) string {
	if value == nil {
		return "unset"
	}
	text := formatValue(value)
	if len(text) > maxLeafLength || strings.ContainsFunc(text, unicode.IsControl) {
		return fmt.Sprintf("%.*q... (checksum %08x)", maxLeafLength, text, crc32.ChecksumIEEE([]byte(text)))
	}
	return text
}
