package httpapi

import (
	"cmp"
	"fmt"
	"net/http"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/popagent"
	"kiwara.example/steer/internal/protocol/popreport"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

// minReportTime, in 1973, is above any Unix time in seconds. The pop-agent would ignore such a report with no error.
const minReportTime clock.Millis = 100_000_000_000

// reportHandler passes the reports of PoPs to the core of the pop-agent named self.
type reportHandler struct {
	self        topology.NodeID
	getSettings func() *settings.Settings
	do          func(func(clock.Millis, *popagent.Agent))
}

func (h *reportHandler) serveRequest(writer http.ResponseWriter, request *http.Request, scope pki.Scope) {
	popreport.NewHandler(func(popName string, report telemetry.PopReport) (telemetry.AdvertAck, error) {
		return h.handlePopReport(scope, popName, report)
	}).ServeHTTP(writer, request)
}

func (h *reportHandler) handlePopReport(scope pki.Scope, popName string, report telemetry.PopReport) (ack telemetry.AdvertAck, err error) {
	if earliest := min(report.At, cmp.Or(report.MeteredAt, report.At)); earliest < minReportTime {
		return ack, fmt.Errorf("at_ms and metered_at_ms must be Unix times in milliseconds; found %d", earliest)
	}
	h.do(func(now clock.Millis, agent *popagent.Agent) {
		t := h.getSettings().Topology
		pop, found := t.FindPop(popName)
		if !found || !t.Pops[pop].ReportsTo(h.self) {
			err = fmt.Errorf("no PoP named %.64q reports to %s", popName, h.self)
			return
		}
		err = scope.Check(&t.Deployment.Pops[pop])
		if err == nil {
			report.Pop = pop
			ack, err = agent.HandlePopReport(now, report)
		}
	})
	return ack, err
}
