// Package logship sends each line of a PoP's access log to the one edge that has its session, so that an edge's work follows its
// own viewers.
//
// A Router finds that edge by a lookup of the session at all edges, and holds the session's lines meanwhile. It then confirms the
// route with that edge alone, until the edge fails or loses the session. A lookup is no log line, so no line reaches two edges.
package logship

import (
	"net/url"
	"strconv"
)

const (
	// LookupPath takes one session on each line of its body: the identifier, or a passive player's token, a space and its PoP.
	// Each query parameter is the name of an Outcome, with its number of lines since the sender's last report.
	LookupPath = "/v1/session-lookups"
	// MaxLookupBytes is the limit of a lookup's body.
	MaxLookupBytes = 1 << 20
	// logsPath makes an edge ignore a line whose session has left it.
	logsPath = "/v1/cdn-logs?replicated=true"
)

// LookupResult has the indexes of the lines of a lookup whose sessions' log lines the edge uses.
type LookupResult struct {
	Owned []int `json:"owned"`
	// Tentative are sessions that only a gate renews at this edge, and whose players may poll another.
	Tentative []int `json:"tentative"`
}

// Outcome says what became of a line.
type Outcome uint8

// The outcomes.
const (
	// Delivered means that an edge has confirmed the line.
	Delivered Outcome = iota
	// Unneeded means that the line adds nothing to a module's reports, or to its session's other lines.
	Unneeded
	// Unattributed means that no edge is known to have the line's session.
	Unattributed
	// Stale means that the line was too old for steering when it was read.
	Stale
	// Overflow means that a limit of memory, requests or lookups left no room for the line.
	Overflow
	// Failed means that no edge has confirmed the line.
	Failed
	// OutcomeCount is the number of outcomes.
	OutcomeCount
)

// OutcomeNames is indexed by Outcome.
var OutcomeNames = [OutcomeCount]string{"delivered", "unneeded", "unattributed", "stale", "overflow", "failed"}

// Counts has the number of lines with each Outcome.
type Counts [OutcomeCount]int64

// CountLost returns the number of lines that an edge may have needed.
func (c Counts) CountLost() int64 { return c[Stale] + c[Overflow] + c[Failed] }

// Subtract returns the lines since earlier.
func (c Counts) Subtract(earlier Counts) Counts {
	for outcome, count := range earlier {
		c[outcome] -= count
	}
	return c
}

func (c Counts) formatQuery() string {
	query := url.Values{}
	for outcome, count := range c {
		query.Set(OutcomeNames[outcome], strconv.FormatInt(count, 10))
	}
	return query.Encode()
}
