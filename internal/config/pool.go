package config

import (
	"fmt"
	"slices"
	"strings"
)

// memberSeparator joins the name of a pool and that of an instance. No entry of a deployment has it in its name.
const memberSeparator = "@"

// BuildMemberName returns the name of the process instance of pool.
func BuildMemberName(pool, instance string) (string, error) {
	if !nodeNamePattern.MatchString(instance) {
		return "", fmt.Errorf("%.80q is not a valid name in a pool: expected 1 to 63 lower-case letters, digits, dots or hyphens", instance)
	}
	return pool + memberSeparator + instance, nil
}

// SplitMemberName returns the deployment's entry for the process named name. instance is "" unless that is a member of a pool.
func SplitMemberName(name string) (entry, instance string) {
	entry, instance, _ = strings.Cut(name, memberSeparator)
	return entry, instance
}

// HasPool reports whether d has a pool of edges.
func (d *Deployment) HasPool() bool {
	return slices.ContainsFunc(d.Nodes, func(node Node) bool { return node.IsPool })
}
