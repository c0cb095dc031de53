package httpapi

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/cespare/xxhash/v2"

	"kiwara.example/steer/internal/edge/httpapi/cdnlog/logtest"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const identifiedLine = `{"time":%d.250,"pop":"cdn-a","token":%q,"bytes":%d,"request_id":%q,"@timestamp":%d}`

func TestRequestIDIdentifiesALineWhateverItsShipperAdds(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.editDeployment("{name: cdn-a,", "{name: cdn-a, capacity_kbps: 1000000, headroom: 100,")
	for readAt := range 3 {
		// Another server has used the first identifier for another request.
		for id, byteCounts := range map[string][]int{"first": {1, 2}, "second": {1}} {
			for _, byteCount := range byteCounts {
				v.postLog("", fmt.Sprintf(identifiedLine, *v.now/1000, v.token, byteCount, id, readAt))
			}
		}
	}
	expectEqual(t, "bytes", v.sumLoggedBytes(popA), 4)
}

func TestEqualLinesCountForEachPopThatTheSenderNames(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	line := fmt.Sprintf(`{"time":%d,"token":%q,"bytes":7,"request_id":"1"`, *v.now, v.token)
	v.postLog("pop=cdn-a", line+"}")
	v.postLog("", line+`,"pop":"cdn-b"}`)
	expectEqual(t, "bytes", [2]int64{v.sumLoggedBytes(popA), v.sumLoggedBytes(popB)}, [2]int64{7, 7})
}

func TestRepeatCountsOnceAfterItsHostHasMovedToAnotherPop(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	body := fmt.Sprintf(`{"reqTimeSec":%d,"reqId":"1","reqHost":"b.example","reqPath":"s/%s/1.m4s","bytes":7}`, *v.now, v.token)
	var ledger linesample.Set
	for range 2 {
		v.postLog("format=akamai", body)
		ledger.MergeArrivals(v.edge.topology.Windows.StartOf(0)+*v.now%clock.Hour, v.edge.topology.Windows, v.edge.logs.EncodeChanges(0))
		*v.now += interval
		v.editDeployment("https://b.example", "https://a.example", "https://a.example", "https://b.example")
	}
	expectEqual(t, "bytes", fmt.Sprint(ledger.SumBytes()), fmt.Sprint(map[linesample.Key]int64{{Pop: popA}: 0, {Pop: popB}: 7}))
}

func TestLineThatAnEarlierReleaseStoredIsARepeat(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.editDeployment("{name: cdn-a,", "{name: cdn-a, capacity_kbps: 1000000, headroom: 100,")
	fineLine := fmt.Sprintf(identifiedLine, *v.now/1000, v.token, 1, "fine", 0)
	coarseLine := fmt.Sprintf(`{"time":%d,"pop":"cdn-a","token":%q,"bytes":2,"request_id":"coarse"}`, *v.now/1000, v.token)
	stored := &message.LogLines{
		Hashes: []uint64{xxhash.Sum64String(fineLine), combineHashes(0, xxhash.Sum64String(coarseLine))}, ByteCounts: []int64{1, 2}, Deliveries: []uint32{1, 2},
	}
	// The fixture keeps all lines in window 0.
	v.edge.logs.MergeChanges(&message.LogChanges{
		Samples: []*message.LogSample{{Pop: uint32(popA), Lines: stored}}, LastTextHashedWindow: new(int64(v.edge.topology.Windows.WindowAt(*v.now))),
	})
	v.postLog("", coarseLine+"\n"+fineLine)
	expectEqual(t, "bytes", v.sumLoggedBytes(popA), 3)
}

func TestLineOfAnUnknownHostCountsWithARetiredKey(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	entry := v.buildLogEntry(http.StatusOK, "")
	entry.Host, entry.Token = "former.example", v.token[:20]
	expectEqual(t, "status", v.deliverLog(logtest.BuildDelivery("akamai", "", []logtest.Entry{entry})).Code, http.StatusOK)
	expectEqual(t, "bytes", v.sumLoggedBytes(popB), int64(entry.ByteCount))
}
