package settings

import (
	"cmp"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
)

// maxFormerBaseURLCount allows several changes of every PoP.
const maxFormerBaseURLCount = 1024

// listFormerBaseURLs returns those of the base, and the ones before the draft's changes. PoPs are only ever appended.
func (d *Draft) listFormerBaseURLs() []*message.FormerBaseURL {
	former := slices.Clone(d.base.encoded.GetFormerBaseUrls())
	for index, next := range d.Deployment.Pops {
		var previous config.Pop
		if pops := d.base.Topology.Deployment.Pops; index < len(pops) {
			previous = pops[index]
		}
		if previous.BaseURL == next.BaseURL && previous.SpareBaseURL == next.SpareBaseURL && previous.Retired == next.Retired {
			continue
		}
		for _, url := range slices.Compact([]string{previous.BaseURL, cmp.Or(previous.SpareBaseURL, previous.BaseURL)}) {
			former = append(former, &message.FormerBaseURL{Pop: next.Name, Url: url, UntilMs: d.next.ChangedAtMs, WasRetired: previous.Retired})
		}
	}
	return former[max(0, len(former)-maxFormerBaseURLCount):]
}

// findFormerURLExpiry returns Settings.FormerUrlsExpireAtMs.
func (d *Draft) findFormerURLExpiry() (expiresAtMs int64) {
	expiresAtMs = d.base.encoded.GetFormerUrlsExpireAtMs()
	// Only a PoP that has issued URLs, and has no gate before or after the change, serves them until they expire.
	isInUse := slices.ContainsFunc(d.base.Topology.Pops, func(pop topology.Pop) bool { return pop.Gate == "" || d.Deployment.Providers[pop.Provider].Gate == "" })
	if lifetime := d.base.Topology.Deployment.Budget.GetMediaURLLifetime(); isInUse && d.Deployment.Budget.GetMediaURLLifetime() < lifetime {
		expiresAtMs = max(expiresAtMs, d.next.ChangedAtMs+lifetime.Milliseconds())
	}
	return expiresAtMs
}
