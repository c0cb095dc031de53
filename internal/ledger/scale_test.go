package ledger_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/audit"
	"kiwara.example/steer/internal/storage/replica"
)

// roundCost is the ledger's mean cost of one second.
type roundCost struct{ requestBytes, recordBytes, allocationCount float64 }

// recordCounter sums the sizes of the records of the rounds in [from, until).
type recordCounter struct {
	*ledger.State
	from, until clock.Millis
	byteCount   int
}

func (c *recordCounter) Apply(entry replica.Entry) {
	if c.State.Apply(entry); c.GetRoundAt() >= c.from && c.GetRoundAt() < c.until {
		c.byteCount += len(entry.Data)
	}
}

// measureRoundCost runs an audience of which a hundredth is replaced each second.
func measureRoundCost(t *testing.T, viewerCount, edgeCount int) (cost roundCost) {
	// For the length of a slice after its start, a ledger also checks every edge's receipt.
	const joinSecond, fromSecond, untilSecond = 350, 380, 410
	options := newFieldOptions(time.Hour, 3300)
	options.viewerCount = viewerCount
	options.edit = func(d *config.Deployment) {
		addEncodingAndGates(d)
		for index := 2; index < edgeCount; index++ {
			d.Nodes = append(d.Nodes, config.Node{Name: fmt.Sprint("edge-", index+1), Role: config.RoleEdge, Regions: []string{"north"}})
		}
	}
	w := newWorld(t, options)
	w.viewers = nil
	w.runUntil(joinSecond)
	w.addViewers(viewerCount)
	for second := joinSecond; second < untilSecond; second++ {
		if second == fromSecond {
			w.beforeSend = func(payload proto.Message) {
				if _, isRequest := payload.(*message.SliceRequest); isRequest {
					cost.requestBytes += float64(proto.Size(payload)) / (untilSecond - fromSecond)
				}
			}
			w.tickLedger = func(l *testLedger) {
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				w.runLedger(l)
				runtime.ReadMemStats(&after)
				cost.allocationCount += float64(after.Mallocs-before.Mallocs) / (untilSecond - fromSecond)
			}
		}
		w.viewers = w.viewers[viewerCount/100:]
		w.addViewers(viewerCount / 100)
		w.runUntil(float64(second + 1))
	}
	requireWithin(t, "share of the viewers that play", float64(w.countPlaying())/float64(viewerCount), 0.95, 1)
	w.stopLedger(w.ledgers[0])
	records := &recordCounter{State: ledger.NewState(), from: origin + fromSecond*clock.Second, until: origin + untilSecond*clock.Second}
	require.NoError(t, audit.NewLog(w.ledgers[0].disk, "data", uint32(ledger.Group)).Replay(audit.Beginning, audit.End, records))
	cost.recordBytes = float64(records.byteCount) / (untilSecond - fromSecond)
	t.Logf("%d viewers at %d edges: %+v", viewerCount, edgeCount, cost)
	return cost
}

// The test counts the allocations of the whole process, so it is not parallel. The bytes vary with the steps of the schedules,
// which Schedule.Coarsen bounds.
func TestRoundDoesNotGrowWithViewersOrEdges(t *testing.T) {
	small := measureRoundCost(t, 200, 10)
	for name, large := range map[string]roundCost{
		"20 times the viewers": measureRoundCost(t, 4000, 10), "20 times the viewers and edges": measureRoundCost(t, 4000, 200),
	} {
		requireWithin(t, name+": factor of the requests' bytes", large.requestBytes/small.requestBytes, 0.5, 2)
		requireWithin(t, name+": factor of the records' bytes", large.recordBytes/small.recordBytes, 0.5, 2)
		requireWithin(t, name+": factor of the allocations", large.allocationCount/small.allocationCount, 0.5, 1.2)
	}
}
