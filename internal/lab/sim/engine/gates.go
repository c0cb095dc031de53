package engine

import (
	"slices"

	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/popagent"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

// admissionCall asks one of a PoP's agents about a batch. Only the granting agent admits, so a gate asks both.
type admissionCall struct {
	batch *plant.AdmissionBatch
	// admitted is parallel to the batch's checks, and nil until the agent has answered.
	admitted []bool
}

// Handle implements cluster.Call.
func (c *admissionCall) Handle(now clock.Millis, n *node.Node) {
	agent := n.Core().(*popagent.Agent)
	for _, check := range c.batch.Checks {
		c.admitted = append(c.admitted, agent.AdmitArrival(now, c.batch.Pop, check.Session, check.Kbps, check.IsDirected))
	}
}

// Refuse implements cluster.Call.
func (c *admissionCall) Refuse() {}

// sendAdmissionChecks returns the calls of each of this step's batches.
func (s *Simulation) sendAdmissionChecks() (callsByBatch [][]*admissionCall) {
	for _, batch := range s.Plant.GetAudience().ListAdmissionBatches() {
		var calls []*admissionCall
		for _, agent := range s.Cluster.GetTopology().Pops[batch.Pop].ListAgents() {
			call := &admissionCall{batch: batch}
			calls = append(calls, call)
			if !slices.ContainsFunc(s.OnAdmissionBatch, func(hook func(*plant.AdmissionBatch) bool) bool { return !hook(batch) }) {
				s.Cluster.FindProcess(agent).Submit(call)
			}
		}
		callsByBatch = append(callsByBatch, calls)
	}
	return callsByBatch
}

// returnAdmissions fails a batch that no agent has answered by now.
func returnAdmissions(callsByBatch [][]*admissionCall) {
	for _, calls := range callsByBatch {
		batch := calls[0].batch
		resolve := batch.Fail
		for _, call := range calls {
			for index, isAdmitted := range call.admitted {
				batch.Checks[index].IsAdmitted = batch.Checks[index].IsAdmitted || isAdmitted
				resolve = batch.Complete
			}
		}
		resolve()
	}
}
