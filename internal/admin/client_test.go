package admin

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/status"
)

func TestStatusIsTheNewestViewOfAReadyLedger(t *testing.T) {
	newView := func(source string, timeMs int64, unreadyReason string) *status.Cluster {
		return &status.Cluster{Source: source, Time: time.UnixMilli(timeMs), Nodes: []status.Node{{Name: source, UnreadyReason: unreadyReason}}}
	}
	views := []*status.Cluster{newView("old", 100, ""), newView("new", 700, ""), newView("cut off", 900, "it has no leader")}
	if source := selectNewestView(views).Source; source != "new" {
		t.Errorf("selected the view of %q, expected new", source)
	}
	if source := selectNewestView(views[2:]).Source; source != "cut off" {
		t.Errorf("selected the view of %q, expected the only one", source)
	}
}
