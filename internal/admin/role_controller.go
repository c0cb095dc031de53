package admin

import (
	"net/http"
)

// registerControllerOperations requires the operator's token, which a ledger passes on, because every edge receives the node-api token.
func registerControllerOperations(r router) {
	register(r.withAccess(writeAccess), route{http.MethodPost, pathNodeResume, "resumeNode", "Resume the shards that one controller leads"}, r.resumeNode)
	register(r.withAccess(readAccess), route{http.MethodGet, pathNodeDecisions, "getNodeDecisions", "Read one controller's audit log"}, r.getNodeDecisions)
}
