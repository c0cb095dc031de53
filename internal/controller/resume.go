package controller

import (
	"errors"
	"fmt"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/replica"
)

// unstoredBatchCount bounds the batches that an edge applied after the position that it had stored before a restart. It
// covers a disk that has failed for days.
const unstoredBatchCount = 1 << 20

// EncodeHalt returns the record that halts a shard in term.
func EncodeHalt(now clock.Millis, term uint64, reason string) []byte {
	return message.Encode(&message.ShardRecord{Epoch: term, IssuedAtMs: int64(now), HaltReason: reason})
}

// recordPosition notes what edge has applied. A halted shard must continue in a later epoch than that, so its leader
// gives up any other term.
func (l *leader) recordPosition(now clock.Millis, edge topology.NodeID, position *message.ShardPosition) {
	l.batchNumberByEdge[edge] = max(l.batchNumberByEdge[edge], position.BatchNumber)
	if l.getMachine().state.HaltReason() == "" {
		l.detectRollback(now, edge, position)
	} else if position.Epoch >= l.term {
		l.controller.host.RaiseTerm(now, replica.GroupID(l.shard), max(position.Epoch, l.term+1))
	}
}

// listUnverifiedEdges returns the edges that may have applied a batch that the shard's log lacks.
func (l *leader) listUnverifiedEdges() (names []string) {
	for _, edge := range l.listEdges() {
		batchNumber, hasReported := l.batchNumberByEdge[edge]
		if !hasReported || batchNumber > l.getMachine().state.BatchNumber() || l.rollbackDetectedAt != 0 {
			names = append(names, string(edge))
		}
	}
	return names
}

// ProposeResume proposes to end the halt of each halted shard that this node leads, and returns those shards.
func (c *Controller) ProposeResume(now clock.Millis, author, reason string) (resumed []topology.ShardID, err error) {
	for shard := range c.leaders {
		l := c.findLeader(uint32(shard))
		if l == nil || l.getMachine().state.HaltReason() == "" {
			continue
		}
		if shardErr := l.proposeResume(now, author, reason); shardErr != nil {
			err = errors.Join(err, shardErr)
		} else {
			resumed = append(resumed, l.shard)
		}
	}
	return resumed, err
}

// proposeResume skips past the positions of all edges. The Unix time covers an edge that has lost its disk.
func (l *leader) proposeResume(now clock.Millis, author, reason string) error {
	lastBatchNumber := l.getMachine().state.BatchNumber()
	resume := &message.Resume{AtMs: int64(now), Author: author, Reason: reason,
		LastBatchNumber: lastBatchNumber, SkippedTo: max(lastBatchNumber, uint64(now))}
	var unreachable []string
	for _, edge := range l.listEdges() {
		batchNumber, hasReported := l.batchNumberByEdge[edge]
		if !hasReported {
			unreachable = append(unreachable, string(edge))
		}
		resume.SkippedTo = max(resume.SkippedTo, batchNumber+unstoredBatchCount)
	}
	if len(unreachable) > 0 {
		return fmt.Errorf("edges that may hold lost decisions of shard %d are unreachable: %s; start them, or stop them and remove them from the deployment",
			l.shard, config.FormatNames(unreachable))
	}
	if !l.propose(now, &message.ShardRecord{Resume: resume}) {
		return fmt.Errorf("shard %d is changing its leader; repeat the resume", l.shard)
	}
	l.rollbackDetectedAt = 0
	return nil
}
