package client

import (
	"cmp"
	"fmt"
)

// Failures counts the requests that failed, and the replies that broke their protocol.
type Failures struct {
	FailureCount int    `json:"failure_count"`
	FirstFailure string `json:"first_failure,omitempty"`
	InvalidCount int    `json:"invalid_count"`
	FirstInvalid string `json:"first_invalid,omitempty"`
}

// RecordFailure counts a connection or request that failed with err.
func (f *Failures) RecordFailure(err error) {
	f.Merge(Failures{FailureCount: 1, FirstFailure: err.Error()})
}

// RecordInvalidReply counts a reply that has the defect err.
func (f *Failures) RecordInvalidReply(err error) {
	f.Merge(Failures{InvalidCount: 1, FirstInvalid: err.Error()})
}

// Merge adds other.
func (f *Failures) Merge(other Failures) {
	f.FailureCount += other.FailureCount
	f.FirstFailure = cmp.Or(f.FirstFailure, other.FirstFailure)
	f.InvalidCount += other.InvalidCount
	f.FirstInvalid = cmp.Or(f.FirstInvalid, other.FirstInvalid)
}

// Err returns an error if a reply was invalid.
func (f *Failures) Err() error {
	if f.InvalidCount == 0 {
		return nil
	}
	return fmt.Errorf("%d replies were invalid; the first: %s", f.InvalidCount, f.FirstInvalid)
}
