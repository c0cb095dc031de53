package config

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v4"
)

// maxLeafLength abbreviates long values, such as a table of address prefixes.
const maxLeafLength = 120

// ListDifferences describes each field in which d differs from previous, as in "budget.cap_dollars: 900 -> 450".
func (d *Deployment) ListDifferences(previous *Deployment) ([]string, error) {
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

func appendDifferences(differences []string, path string, before, after any) []string {
	beforeChildren, afterChildren := getChildren(before), getChildren(after)
	switch {
	case fmt.Sprint(before) == fmt.Sprint(after):
		return differences
	case before == nil && isNamedEntry(after):
		return append(differences, path[1:]+": added")
	case after == nil && isNamedEntry(before):
		return append(differences, path[1:]+": removed")
	case len(beforeChildren)+len(afterChildren) == 0:
		return append(differences, fmt.Sprintf("%s: %s -> %s", path[1:], formatLeaf(before), formatLeaf(after)))
	}
	keys := slices.AppendSeq(slices.Collect(maps.Keys(beforeChildren)), maps.Keys(afterChildren))
	slices.Sort(keys)
	earlierCount := len(differences)
	for _, key := range slices.Compact(keys) {
		differences = appendDifferences(differences, path+"."+key, beforeChildren[key], afterChildren[key])
	}
	if len(differences) == earlierCount {
		return append(differences, path[1:]+": reordered")
	}
	return differences
}

// getChildren returns the fields of a mapping, or the entries of a list by name. Other values have none.
func getChildren(value any) map[string]any {
	children, _ := value.(map[string]any)
	if list, isList := value.([]any); isList {
		children = map[string]any{}
		for _, entry := range list {
			if name, isName := entry.(string); isName {
				children[name] = map[string]any{"name": name}
			} else if isNamedEntry(entry) {
				children[fmt.Sprint(getChildren(entry)["name"])] = entry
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
		return fmt.Sprintf("%.*q...", maxLeafLength, text)
	}
	return text
}
