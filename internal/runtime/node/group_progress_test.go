package node

import (
	"maps"
	"testing"
)

func TestRelayRepeatsTheFurthestRecentProgressOfEachShard(t *testing.T) {
	n := &Node{}
	n.mergeGroupProgress(map[uint32]int64{0: 9000, 1: 1000, 2: 9000})
	own := map[uint32]int64{0: 1000, 1: 8000}
	if merged := n.mergeGroupProgress(own); !maps.Equal(merged, map[uint32]int64{0: 9000, 1: 8000}) {
		t.Errorf("the progress is %v, expected the furthest of the shards 0 and 1", merged)
	}
	n.now += healthLifetime + 1
	if merged := n.mergeGroupProgress(own); !maps.Equal(merged, own) {
		t.Errorf("the progress is %v after the other member's silence, expected %v", merged, own)
	}
}
