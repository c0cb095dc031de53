package admin

import (
	"net/http"
)

func registerEdgeOperations(r router) {
	registerEdgeContactOperations(r)
	nodeCalls := r.withAccess(nodeAccess)
	register(nodeCalls, route{http.MethodGet, pathNodeAudience, "getNodeAudience", "Break down one edge's viewers"}, r.getNodeAudience)
	register(nodeCalls, route{http.MethodPost, pathNodeFiles, "checkNodeFiles", "Check that one edge can load files"}, r.checkNodeFiles)
	register(nodeCalls, route{http.MethodPost, pathNodeEffects, "estimateNodeEffects", "Estimate a change on one edge"}, r.estimateNodeEffects)
}

// registerEdgeContactOperations adds what an operator calls without a ledger. See isEdgeContact.
func registerEdgeContactOperations(r router) {
	nodeCalls := r.withAccess(nodeAccess)
	register(nodeCalls, route{http.MethodPut, pathNodeFreeze, "setNodeFreeze", "Freeze or unfreeze one node"}, r.setNodeFreeze)
	register(nodeCalls, route{http.MethodGet, pathNodeLedgers, "getNodeLedgers", "List the ledgers in one node's settings"}, r.getNodeLedgers)
}
