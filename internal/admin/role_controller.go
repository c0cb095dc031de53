package admin

import (
	"net/http"
)

func registerControllerOperations(r router) {
	nodeCalls := r.withAccess(nodeAccess)
	register(nodeCalls, route{http.MethodPost, pathNodeResume, "resumeNode", "Resume the shards that one controller leads"}, r.resumeNode)
	register(nodeCalls, route{http.MethodGet, pathNodeDecisions, "getNodeDecisions", "Read one controller's audit log"}, r.getNodeDecisions)
}
