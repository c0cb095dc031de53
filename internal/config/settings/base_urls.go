package settings

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
)

// maxFormerBaseURLCount allows several changes of every PoP.
const maxFormerBaseURLCount = 1024

// listFormerBaseURLs returns those of the base, and the ones that the draft replaces. PoPs are only ever appended.
func (d *Draft) listFormerBaseURLs() []*message.FormerBaseURL {
	former := slices.Clone(d.base.encoded.GetFormerBaseUrls())
	for index, previous := range d.base.Topology.Deployment.Pops {
		next := &d.Deployment.Pops[index]
		for _, url := range []string{previous.BaseURL, previous.SpareBaseURL} {
			if url != "" && url != next.BaseURL && url != next.SpareBaseURL {
				former = append(former, &message.FormerBaseURL{Pop: previous.Name, Url: url})
			}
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
