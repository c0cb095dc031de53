package config

import (
	"fmt"
	"strings"
)

// NoStandbyWarning precedes the names of the PoPs that have no standby.
const NoStandbyWarning = "PoPs are in no pop-agent's standby_pops, so they admit no viewer while their pop-agent is down"

// ListWarnings describes the settings of the valid deployment d that lower its availability.
func (d *Deployment) ListWarnings() (warnings []string) {
	hasStandby := map[string]bool{}
	for _, node := range d.Nodes {
		for _, pop := range node.StandbyPops {
			hasStandby[pop] = true
		}
	}
	var names []string
	for _, pop := range d.Pops {
		if !pop.Retired && !hasStandby[pop.Name] {
			names = append(names, pop.Name)
		}
	}
	if len(names) > 0 {
		warnings = append(warnings, NoStandbyWarning+": "+FormatNames(names))
	}
	return warnings
}

// FormatNames lists the first few of names, and counts the others.
func FormatNames(names []string) string {
	const maxNamedCount = 4
	list := strings.Join(names[:min(len(names), maxNamedCount)], ", ")
	if len(names) > maxNamedCount {
		list += fmt.Sprintf(" and %d more", len(names)-maxNamedCount)
	}
	return list
}
