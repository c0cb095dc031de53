package config

import (
	"fmt"
	"strings"
)

// FormatNames lists the first few of names, and counts the others.
func FormatNames(names []string) string {
	const maxNamedCount = 4
	list := strings.Join(names[:min(len(names), maxNamedCount)], ", ")
	if len(names) > maxNamedCount {
		list += fmt.Sprintf(" and %d more", len(names)-maxNamedCount)
	}
	return list
}
