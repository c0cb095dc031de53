// Package httpapi is a pop-agent's public address. PoPs post their reports to it, and self-run gates ask it to admit
// arrivals. It also sends the agent's probes.
package httpapi

import (
	"net/http"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/popagent"
	"kiwara.example/steer/internal/protocol/popreport"
	"kiwara.example/steer/internal/runtime/host"
	"kiwara.example/steer/internal/runtime/pki"
)

// Mount registers the handlers of the pop-agent that h runs.
func Mount(h *host.Host) {
	reports := &reportHandler{self: topology.NodeID(h.Self.Name), getSettings: h.GetSettings, do: host.BindCore[*popagent.Agent](h)}
	h.Public.Handle("POST "+popreport.Path, h.Secrets.RequireProviderToken(reports.serveRequest, pki.Pop))

	admission := newAdmissionHandler(admissionOptions{GetSettings: h.GetSettings, Secrets: h.Secrets, Do: host.BindCore[Agent](h)})
	h.Public.Handle("GET "+gate.AdmissionPath, h.Secrets.RequireProviderToken(admission, pki.Pop))

	probes := &prober{
		self: topology.NodeID(h.Self.Name), getSettings: h.GetSettings, do: host.BindCore[probeRecorder](h), client: &http.Client{}, logger: h.Logger,
	}
	h.AddTask(probes.run)
}
