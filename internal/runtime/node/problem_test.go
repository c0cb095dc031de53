package node

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
)

func TestForeignTextInAStatusIsOnePrintableLine(t *testing.T) {
	n := &Node{logger: slog.New(slog.DiscardHandler)}
	n.loadErrors = map[string]string{}
	foreignText := "nicht verf\xfcgbar\n\x1b[2Jübrig" + strings.Repeat("ü", 1<<20)
	n.SetProblem(status.KindPlaylistsUnshared, status.Warning, foreignText)
	n.SetLoadError("keys", errors.New(foreignText))
	_, err := proto.Marshal(&message.NodeStatus{Problems: n.problems, LoadErrors: []string{n.loadErrors["keys"]}})
	require.NoError(t, err)
	for _, text := range []string{n.problems[0].Text, n.loadErrors["keys"]} {
		if !strings.Contains(text, "nicht verf?gbar;  [2Jübrig") || len(text) > 2*maxStatusTextLength {
			t.Errorf("the status has %d bytes that start with %.40q", len(text), text)
		}
	}
}
