package admin

import (
	"context"
	"net/http"

	"kiwara.example/steer/internal/admin/metrics"
	"kiwara.example/steer/internal/admin/status"
)

func registerLedgerOperations(r router) {
	queries := r.withAccess(readAccess)
	register(queries, route{http.MethodGet, pathStatus, "getStatus", "Get the state of the deployment"}, r.getStatus)
	register(queries, route{http.MethodGet, pathTimeline, "getTimeline", "Get the last 15 minutes, by second"}, r.getTimeline)
	register(queries, route{http.MethodGet, pathSeries, "getTimelineHistory", "Get the last 6 hours of a group of viewers"}, r.getSeries)
	register(queries, route{http.MethodGet, pathMoment, "getMoment", "Get the PoPs, overrides and cap at a time of the last 6 hours"}, r.getMoment)
	register(queries, route{http.MethodGet, pathIncidents, "getIncidents", "List the incidents of the last 7 days"}, r.getIncidents)
	register(queries, route{http.MethodGet, pathAudience, "getAudience", "Break down the viewers of cohorts or a PoP"}, r.getAudience)
	register(queries, route{http.MethodGet, pathDecisions, "getDecisions", "Explain a cohort's decisions"}, r.getDecisions)
	register(queries, route{http.MethodGet, pathMinutes, "getMinutes", "List the recorded minutes, for steer export"}, r.getMinutes)
	register(queries, route{http.MethodGet, pathMinutes + pathMinuteSuffix, "getMinute", "Get the record of a minute, for steer export"}, r.getMinute)

	leaderQueries := r.withAccess(readAccess).withLeaderForwarding()
	register(leaderQueries, route{http.MethodGet, pathSettings, "getSettings", "Get one version of the deployment file"}, r.getSettings)
	register(leaderQueries, route{http.MethodGet, pathHistory, "getHistory", "List the retained settings versions"}, r.getHistory)
	register(leaderQueries, route{http.MethodGet, pathOverrides, "getOverrides", "List the active overrides"}, r.getOverrides)
	register(leaderQueries, route{http.MethodGet, pathSpend, "getSpend", "Get the spend by window and provider"}, r.getSpend)
	register(leaderQueries, route{http.MethodGet, pathChannelSpend, "getChannelSpend", "Get the estimated spend by window and channel"}, r.getChannelSpend)
	register(leaderQueries, route{http.MethodGet, pathInvoices, "getInvoices", "Get the providers' invoices of a billing month"}, r.getInvoices)
	registerRaw(leaderQueries, route{http.MethodGet, pathSpendCSV, "getSpendCSV", "Get the spend as CSV"}, r.getSpendCSV)

	leaderCommands := r.withAccess(writeAccess).withLeaderForwarding()
	register(leaderCommands, route{http.MethodPost, pathOverrides, "addOverride", "Drain, forbid, pin or limit"}, r.addOverride)
	register(leaderCommands, route{http.MethodPost, pathUndo, "undoOverride", "End an override"}, r.undoOverride)
	register(leaderCommands, route{http.MethodPut, pathCap, "setCap", "Change the cap and the spend target"}, r.setCap)
	register(leaderCommands, route{http.MethodPut, pathMode, "setMode", "Change the steering mode"}, r.setMode)
	register(leaderCommands, route{http.MethodPut, pathSettings, "applySettings", "Apply a deployment file"}, r.applySettings)
	register(leaderCommands, route{http.MethodPost, pathRollback, "rollBackSettings", "Restore an earlier version"}, r.rollBackSettings)
	register(leaderCommands, route{http.MethodPost, pathResume, "resume", "End the halts after a restore"}, r.resume)

	commands := r.withAccess(writeAccess)
	register(commands, route{http.MethodPut, pathFreeze, "setFreeze", "Freeze or unfreeze every edge, with no quorum"}, r.setFreeze)

	nodeCalls := r.withAccess(nodeAccess)
	register(nodeCalls, route{http.MethodPut, pathNodeFreeze, "setNodeFreeze", "Freeze or unfreeze one node"}, r.setNodeFreeze)
	register(nodeCalls, route{http.MethodGet, pathNodeHistory, "getNodeHistory", "Get one ledger's incidents and timeline"}, r.getNodeHistory)
	register(nodeCalls, route{http.MethodGet, pathNodeMinutes, "getNodeMinutes", "List one ledger's recorded minutes"}, r.getMinutes)
	register(nodeCalls, route{http.MethodGet, pathNodeMinutes + pathMinuteSuffix, "getNodeMinute", "Get one ledger's record of a minute"}, r.getMinute)
}

// startLedger monitors the deployment until ctx is done, and serves its metrics and the dashboard.
func startLedger(ctx context.Context, s *server) {
	s.startMonitoring(ctx)
	s.host.Registry.MustRegister(metrics.NewClusterCollector(func() *status.Cluster { return s.view.Load().cluster }))
	s.host.Admin.HandleFunc("GET /{$}", serveDashboard)
	s.host.Admin.HandleFunc("GET /dashboard/{file}", serveDashboard)
}
