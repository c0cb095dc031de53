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
	// fieldKeys lead to the value of GetField.
	fieldKeys []string
}

// GetField returns the path of the value that CopyFields copies for d. A nested list of names, or a scheduled cap, is one value.
func (d Difference) GetField() string { return strings.Join(d.fieldKeys, ".") }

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
	trees, err := buildTrees(previous, d)
	if err != nil {
		return nil, err
	}
	return appendDifferences(nil, nil, trees[0], trees[1]), nil
}

func buildTrees(deployments ...*Deployment) ([]any, error) {
	trees := make([]any, len(deployments))
	for index, deployment := range deployments {
		data, err := deployment.Marshal()
		if err != nil {
			return nil, err
		}
		if err := yaml.Load(data, &trees[index]); err != nil {
			return nil, err
		}
	}
	return trees, nil
}

func appendDifferences(differences []Difference, pathKeys []string, before, after any) []Difference {
	path := strings.Join(pathKeys, ".")
	beforeChildren := getChildren(before)
	afterChildren := getChildren(after)
	switch {
	case fmt.Sprint(before) == fmt.Sprint(after):
		return differences
	case before == nil && isNamedEntry(after):
		return append(differences, Difference{path, "added", "removed", pathKeys})
	case after == nil && isNamedEntry(before):
		return append(differences, Difference{path, "removed", "added", pathKeys})
	case len(beforeChildren)+len(afterChildren) == 0:
		return append(differences, Difference{path, formatLeaf(before) + " -> " + formatLeaf(after), formatLeaf(after) + " -> ", pathKeys})
	}
	keys := slices.AppendSeq(slices.Collect(maps.Keys(beforeChildren)), maps.Keys(afterChildren))
	slices.Sort(keys)
	earlierCount := len(differences)
	for _, key := range slices.Compact(keys) {
		differences = appendDifferences(differences, append(slices.Clip(pathKeys), key), beforeChildren[key], afterChildren[key])
	}
	if len(differences) == earlierCount {
		return append(differences, Difference{path, "reordered", "reordered", pathKeys})
	}
	if len(pathKeys) > 1 && (isNameList(before) || isNameList(after)) || strings.HasPrefix(path, "budget.schedule.") {
		for index := earlierCount; index < len(differences); index++ {
			differences[index].fieldKeys = pathKeys
		}
	}
	return differences
}

func isNameList(value any) (isName bool) {
	if list, _ := value.([]any); len(list) > 0 {
		_, isName = list[0].(string)
	}
	return isName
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
