package config

import (
	"slices"

	"go.yaml.in/yaml/v4"

	"kiwara.example/steer/internal/config/yamlfile"
)

// CopyFields returns a copy of d that has the values of source in the fields of differences. It may be invalid.
func (d *Deployment) CopyFields(source *Deployment, differences []Difference) (*Deployment, error) {
	trees, err := buildTrees(d, source)
	if err != nil {
		return nil, err
	}
	for _, difference := range differences {
		trees[0] = copyField(trees[0], trees[1], difference.fieldKeys)
	}
	data, err := yaml.Dump(trees[0])
	if err != nil {
		return nil, err
	}
	copied := &Deployment{}
	if _, err := yamlfile.Decode("merged settings", data, copied); err != nil {
		return nil, err
	}
	slices.SortFunc(copied.Budget.Schedule, func(a, b ScheduledCap) int { return a.From.Compare(b.From) })
	copied.AppendNewEntries(d)
	copied.SortEntries(d)
	return copied, nil
}

// copyField modifies and returns the tree target. A field that source lacks is deleted.
func copyField(target, source any, keys []string) any {
	if len(keys) == 0 {
		return source
	}
	targetList, _ := target.([]any)
	sourceList, _ := source.([]any)
	if len(targetList)+len(sourceList) > 0 {
		return copyListField(targetList, sourceList, keys)
	}
	fields := getChildren(target)
	if fields == nil {
		fields = map[string]any{}
	}
	if fields[keys[0]] = copyField(fields[keys[0]], getChildren(source)[keys[0]], keys[1:]); fields[keys[0]] == nil {
		delete(fields, keys[0])
	}
	return fields
}

func copyListField(target, source []any, keys []string) []any {
	hasKey := func(entry any) bool { return getChildren([]any{entry})[keys[0]] != nil }
	var sourceEntry any
	if index := slices.IndexFunc(source, hasKey); index >= 0 {
		sourceEntry = source[index]
	}
	if index := slices.IndexFunc(target, hasKey); index >= 0 {
		target[index] = copyField(target[index], sourceEntry, keys[1:])
	} else {
		target = append(target, sourceEntry)
	}
	return slices.DeleteFunc(target, func(entry any) bool { return entry == nil })
}

// AssignUnserved gives each region without an edge, and each PoP without a pop-agent, to the node that has it in
// formerNodes. If d lacks that node, the first one of the role takes it.
func (d *Deployment) AssignUnserved(formerNodes []Node) {
	assign := func(name string, role Role, getList func(*Node) *[]string) {
		serves := func(node Node) bool { return slices.Contains(*getList(&node), name) }
		first := slices.IndexFunc(d.Nodes, func(node Node) bool { return node.Role == role })
		if first < 0 || slices.ContainsFunc(d.Nodes, serves) {
			return
		}
		node := &d.Nodes[max(first, slices.IndexFunc(d.Nodes, func(node Node) bool {
			return node.Role == role && slices.ContainsFunc(formerNodes, func(former Node) bool { return former.Name == node.Name && serves(former) })
		}))]
		*getList(node) = append(*getList(node), name)
		node.StandbyPops = slices.DeleteFunc(node.StandbyPops, func(pop string) bool { return pop == name })
	}
	for _, region := range d.Regions {
		assign(region.Name, RoleEdge, func(node *Node) *[]string { return &node.Regions })
	}
	for _, pop := range d.Pops {
		assign(pop.Name, RolePopAgent, func(node *Node) *[]string { return &node.Pops })
	}
}
