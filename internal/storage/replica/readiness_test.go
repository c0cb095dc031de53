package replica

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/clock"
)

// commitsAfterFaults reports whether a group of members commits again after the death of dead and a restart of restarted.
func commitsAfterFaults(t *testing.T, members, dead, restarted string) bool {
	c := newRunningCluster(t, members)
	c.kill(dead)
	c.restart(restarted)
	c.run(5 * clock.Second)
	isCommitting := c.findLeader(0) != ""
	if isCommitting {
		c.commitEntries(1)
	}
	c.start(dead)
	c.healAndVerify()
	return isCommitting
}

func TestFaultsThatStopAGroupMatchTheManual(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/replication.md")
	require.NoError(t, err)
	for memberCount := 2; memberCount <= 7; memberCount++ {
		members := "ABCDEFG"[:memberCount]
		row := fmt.Sprintf("| %d |", memberCount)
		for deadCount := range 5 {
			cell := "never"
			if deadCount > memberCount {
				cell = "0"
			}
			for restartedCount := memberCount - deadCount; restartedCount >= 0; restartedCount-- {
				// A leads. In the first order it fails first, and in the second last.
				for _, order := range []string{members, members[1:] + "A"} {
					dead, restarted := order[:deadCount], order[deadCount:deadCount+restartedCount]
					isStopped := !commitsAfterFaults(t, members, dead, restarted)
					if isStopped != IsStoppedBy(memberCount, deadCount, restartedCount) {
						t.Errorf("of %s, %q are dead and %q have restarted: isStopped is %t, and IsStoppedBy differs", members, dead, restarted, isStopped)
					}
					if isStopped {
						cell = fmt.Sprint(restartedCount)
					}
				}
			}
			row += " " + cell + " |"
		}
		if memberCount > 2 && !strings.Contains(string(manual), row) {
			t.Errorf("docs/replication.md lacks the row %s", row)
		}
	}
}
