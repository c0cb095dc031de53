//go:build extended

package incident

import (
	"encoding/json"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/admin/timeline"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

// exchangeInterval is the time between two exchanges of records, as in package admin.
const exchangeInterval = 5 * time.Second

// ledgerObserver keeps the history of one simulated ledger, as package admin does for a real one.
type ledgerObserver struct {
	process *cluster.Process
	// node is the incarnation that monitor and tracker belong to, or nil while the process is down.
	node       *node.Node
	monitor    status.Monitor
	timeline   timeline.Timeline
	tracker    Tracker
	view       *status.Cluster
	savedPeaks []*message.CapacityPeak
	// savedRecords is the JSON of the incidents at the last exchange.
	savedRecords []byte
}

func (o *ledgerObserver) listIncidents() []Incident {
	return o.tracker.ListIncidents(func(*Incident) bool { return true })
}

func (o *ledgerObserver) mergeRecords(t *testing.T, now time.Time, data []byte) {
	var records []Incident
	if data != nil {
		require.NoError(t, json.Unmarshal(data, &records))
	}
	o.monitor.RestoreFindings(now, o.tracker.Merge(records))
}

func (o *ledgerObserver) observeSnapshot(t *testing.T) {
	previous := o.node
	if o.node = o.process.GetNode(); o.node == nil {
		return
	}
	snapshot := o.node.GetStatusSnapshot()
	if o.node != previous {
		o.monitor, o.tracker = status.Monitor{}, Tracker{}
		o.mergeRecords(t, snapshot.Now.Time(), o.savedRecords)
		o.monitor.MergeLostPeaks(o.savedPeaks)
	}
	o.view = o.monitor.Observe(snapshot)
	o.timeline.Record(o.view)
	o.tracker.Observe(o.view, snapshot.Settings.Topology, o.timeline.GetFrames())
}

// exchangeRecords merges the records of the peers that o hears from, and saves the result.
func (o *ledgerObserver) exchangeRecords(t *testing.T, peers []*ledgerObserver) {
	if o.node == nil {
		return
	}
	encodeRecords := func(source *ledgerObserver) []byte {
		data, err := json.Marshal(source.listIncidents())
		require.NoError(t, err)
		return data
	}
	for _, peer := range peers {
		for _, heard := range o.view.Nodes {
			if peer != o && peer.node != nil && heard.Name == string(peer.process.ID) && !heard.IsSilent {
				o.mergeRecords(t, o.view.Time, encodeRecords(peer))
				o.timeline.Merge(peer.timeline.GetFrames())
			}
		}
	}
	o.savedRecords, o.savedPeaks = encodeRecords(o), o.monitor.ListLostPeaks()
}

// observeLedgers runs s, and calls visit after each second. It returns the time at which s started.
func observeLedgers(t *testing.T, s *scenario.Scenario, visit func(time.Duration, *engine.Simulation, []*ledgerObserver)) (start time.Time, observers []*ledgerObserver) {
	require.NoError(t, s.Validate())
	simulation, err := engine.New(s, engine.Options{})
	require.NoError(t, err)
	defer simulation.Cluster.Close()
	for _, process := range simulation.Cluster.ListProcesses(config.RoleLedger) {
		observers = append(observers, &ledgerObserver{process: process})
	}
	for elapsed := time.Second; elapsed <= s.Duration; elapsed += time.Second {
		simulation.RunUntil(clock.FromDuration(elapsed))
		for _, observer := range observers {
			observer.observeSnapshot(t)
		}
		if elapsed == time.Second {
			start = observers[0].view.Time.Add(-elapsed)
		}
		if elapsed%exchangeInterval == 0 {
			for _, observer := range observers {
				observer.exchangeRecords(t, observers)
			}
		}
		visit(elapsed, simulation, observers)
	}
	return start, observers
}
