package direct

import (
	"errors"
	"fmt"
	"io"

	"kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/lab/sim/plant"
)

// Statistics is what the players saw of their connections.
type Statistics struct {
	// PeakCount is the sum of each generator's largest number of open connections of players.
	PeakCount int `json:"peak_count"`
	client.Failures
	// Replies holds the round trips of reports and polls.
	Replies client.Histogram `json:"replies_by_ms"`
	// Pushes holds upper bounds of the time from an edge's decision to its player.
	Pushes client.Histogram `json:"pushes_by_ms"`
	// SharedRequests holds the round trips of joins, renewals and log posts, with the wait for a connection.
	SharedRequests client.Histogram `json:"shared_requests_by_ms"`
	// Outages holds the times from the last reply before the loss of a connection to the next reply.
	Outages client.Histogram `json:"outages_by_ms"`
	// LogLineCount is the number of lines that the PoPs wrote, and LostLogLineCount of those that failed to reach an edge.
	LogLineCount     int64 `json:"log_line_count"`
	LostLogLineCount int64 `json:"lost_log_line_count"`
}

// Merge adds the statistics of another generator.
func (s *Statistics) Merge(other Statistics) {
	s.PeakCount += other.PeakCount
	s.Failures.Merge(other.Failures)
	s.Replies.Merge(other.Replies)
	s.Pushes.Merge(other.Pushes)
	s.SharedRequests.Merge(other.SharedRequests)
	s.Outages.Merge(other.Outages)
	s.LogLineCount += other.LogLineCount
	s.LostLogLineCount += other.LostLogLineCount
}

// Print writes nothing for a run without connections.
func (s *Statistics) Print(output io.Writer) {
	if s.PeakCount == 0 {
		return
	}
	fmt.Fprintf(output, "%-18s%d at the peak, %d failures, %d invalid replies\n", "connections", s.PeakCount, s.FailureCount, s.InvalidCount)
	printHistogram := func(name string, h client.Histogram) {
		fmt.Fprintf(output, "%-18s%d, of %d ms at the median, %d at p99, %d at most\n",
			name, h.CountSamples(), h.FindQuantileMs(0.5), h.FindQuantileMs(0.99), h.FindQuantileMs(1))
	}
	printHistogram("replies", s.Replies)
	printHistogram("pushes", s.Pushes)
	printHistogram("joins, CDN calls", s.SharedRequests)
	printHistogram("reconnections", s.Outages)
	fmt.Fprintf(output, "%-18s%d, of which %d were lost\n", "log lines", s.LogLineCount, s.LostLogLineCount)
}

// Progress describes one generator's connections since the previous call of TakeProgress.
type Progress struct {
	// Statistics has no PeakCount.
	Statistics
	OpenCount int `json:"open_count"`
	// DisconnectedCount is the number of players that have lost a connection, and have had no reply since.
	DisconnectedCount int `json:"disconnected_count"`
	// SendLagMs and HandshakeLagMs are the longest delays of a message, and of a handshake's step, inside the generator.
	SendLagMs      int64 `json:"send_lag_ms"`
	HandshakeLagMs int64 `json:"handshake_lag_ms"`
}

// TakeProgress ends the present interval.
func (c *Client) TakeProgress() Progress {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken := c.progress
	taken.HandshakeLagMs = c.handshakeSlot.TakeMaxWaitMs()
	c.total.Merge(taken.Statistics)
	c.progress = Progress{OpenCount: taken.OpenCount, DisconnectedCount: taken.DisconnectedCount}
	return taken
}

func (c *Client) countConnections(change int) {
	c.progress.OpenCount += change
	c.total.PeakCount = max(c.total.PeakCount, c.progress.OpenCount)
}

// recordInvalidReply ignores any other error, and nil. c.mutex is held.
func (c *Client) recordInvalidReply(err error) {
	if errors.Is(err, client.ErrInvalidReply) {
		c.progress.RecordInvalidReply(err)
	}
}

// failMessage sends the player to another edge. c.mutex is held.
func (c *Client) failMessage(address plant.ReturnAddress, err error) {
	c.countFailure(err)
	c.Enqueue(address.Fail)
}

func (c *Client) countFailure(err error) {
	c.recordInvalidReply(err)
	c.progress.RecordFailure(err)
}
