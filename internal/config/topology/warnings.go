package topology

import (
	"fmt"
	"strings"

	"kiwara.example/steer/internal/config"
)

// NoStandbyWarning precedes the names of the PoPs that have no standby.
const NoStandbyWarning = "PoPs are in no pop-agent's standby_pops, so they admit no viewer while their pop-agent is down"

// ListWarnings describes the settings of the deployment that lower its availability.
func (t *Topology) ListWarnings() (warnings []string) {
	var names []string
	for id, pop := range t.Pops {
		if !t.Deployment.Pops[id].Retired && pop.StandbyAgent == "" {
			names = append(names, pop.Name)
		}
	}
	if len(names) > 0 {
		warnings = append(warnings, NoStandbyWarning+": "+config.FormatNames(names))
	}
	for _, device := range t.Deployment.DeviceClasses {
		if uint32(device.MaxKbps) < t.LowestKbps {
			warnings = append(warnings, fmt.Sprintf("the device class %s has max_kbps %d, so it gets only the lowest rung, %d kbit/s", device.Name, device.MaxKbps, t.LowestKbps))
		}
	}
	return append(warnings, t.listURLWarnings()...)
}

func (t *Topology) listURLWarnings() (warnings []string) {
	for id, pop := range t.Deployment.Pops {
		provider := t.Deployment.Providers[t.Pops[id].Provider]
		switch {
		case pop.Retired:
		case strings.ContainsAny(pop.BaseURL+pop.SpareBaseURL, "?#"):
			warnings = append(warnings, fmt.Sprintf("a base URL of %s has a query or a fragment, so no media path can follow it", pop.Name))
		case pop.BaseURL == "" && (provider.SharedPlaylists || provider.Signing.IsEnabled()):
			warnings = append(warnings, fmt.Sprintf("%s has no base_url, so its viewers get no URL", pop.Name))
		}
	}
	return warnings
}
