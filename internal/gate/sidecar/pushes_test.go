package sidecar

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/require"
)

func TestOnlyTheSessionsLastEdgeCutsItWithoutAReport(t *testing.T) {
	first, second := &node{}, &node{}
	s := &session{}
	for index, step := range []struct {
		edge       *node
		flags      int64
		isAccepted bool
	}{
		{first, gate.CutWithoutReport, true}, {second, 0, true}, {first, gate.CutWithoutReport, false}, {second, gate.CutWithoutReport, true}, {first, 0, true},
	} {
		text := string(rune('a' + index))
		s.acceptPush(step.edge, gate.Grant{IssuedAtMs: int64(index), Flags: step.flags}, text, time.Now())
		encoded, err := json.Marshal(&s.Session)
		require.NoError(t, err)
		if isAccepted := strings.Contains(string(encoded), `"`+text+`"`); isAccepted != step.isAccepted {
			t.Errorf("the acceptance of push %d is %t, expected %t", index, isAccepted, step.isAccepted)
		}
	}
}
