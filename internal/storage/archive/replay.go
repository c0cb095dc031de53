package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/controller"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/audit"
)

// A group that is replayed ahead of the output buffers at most maxBufferedChunkCount chunks.
const (
	chunkSize             = 256 << 10
	maxBufferedChunkCount = 256
)

// Selection limits a replay to the entries from From to Until, and to Groups unless that is empty.
type Selection struct {
	Groups      []uint32
	From, Until clock.Millis
}

// Replay writes JSON lines, by group and then by index: each decision of a shard, or each record of the ledger. The
// output depends only on the committed entries, so it is the same for all replicas that have them.
func (d Directory) Replay(output io.Writer, selection Selection) error {
	groups, err := d.listGroups()
	if err != nil {
		return err
	}
	for _, group := range selection.Groups {
		if !slices.Contains(groups, group) {
			return fmt.Errorf("%s has no log of group %d, only of %v", d.Path, group, groups)
		}
	}
	if len(selection.Groups) > 0 {
		groups = slices.Compact(slices.Sorted(slices.Values(selection.Groups)))
	}
	workers, ctx := errgroup.WithContext(context.Background())
	// The capacity of printers limits the groups that are replayed at once.
	printers := make(chan *printer, countWorkers()-1)
	workers.Go(func() error { return writeChunks(output, printers) })
	for _, group := range groups {
		p := &printer{group: group, from: selection.From, until: selection.Until, chunks: make(chan []byte, maxBufferedChunkCount), canceled: ctx.Done()}
		select {
		case printers <- p:
			workers.Go(func() error {
				p.err = d.replayGroup(p)
				p.flushChunk()
				close(p.chunks)
				return nil
			})
		case <-ctx.Done():
		}
	}
	close(printers)
	return workers.Wait()
}

func writeChunks(output io.Writer, printers <-chan *printer) error {
	for p := range printers {
		for chunk := range p.chunks {
			if _, err := output.Write(chunk); err != nil {
				return err
			}
		}
		if p.err != nil {
			return fmt.Errorf("group %d: %w", p.group, p.err)
		}
	}
	return nil
}

func (d Directory) replayGroup(p *printer) error {
	isLedger, err := d.isLedgerLog(p.group)
	if err != nil {
		return err
	}
	if isLedger {
		return d.getLog(p.group).ReplayRange(p.from, p.until, ledgerPrinter{p})
	}
	return d.getLog(p.group).ReplayRange(p.from, p.until, controller.NewStateMachine(p.printShardRecord))
}

// printer formats one group's lines. Decisions are formatted by hand, because an hour has millions of them.
type printer struct {
	group       uint32
	from, until clock.Millis
	buffer      []byte
	chunks      chan []byte
	canceled    <-chan struct{}
	// err is set before chunks is closed.
	err error
}

func (p *printer) isSelected(entry audit.Entry) bool {
	return p.from <= entry.At && entry.At <= p.until
}

func (p *printer) flushChunk() {
	select {
	case p.chunks <- p.buffer:
	case <-p.canceled:
	}
	p.buffer = make([]byte, 0, chunkSize+chunkSize/8)
}

func (p *printer) endLine() {
	p.buffer = append(p.buffer, "}\n"...)
	if len(p.buffer) >= chunkSize {
		p.flushChunk()
	}
}

func (p *printer) appendNumber(prefix string, value uint64) {
	p.buffer = strconv.AppendUint(append(p.buffer, prefix...), value, 10)
}

func (p *printer) appendList(prefix string, values []uint32) {
	p.buffer = append(p.buffer, prefix...)
	separator := ""
	for _, value := range values {
		p.appendNumber(separator, uint64(value))
		separator = ","
	}
	p.buffer = append(p.buffer, ']')
}

func (p *printer) startLine(entry audit.Entry) {
	p.appendNumber(`{"group":`, uint64(p.group))
	p.appendNumber(`,"index":`, entry.Index)
	p.appendNumber(`,"epoch":`, entry.Term)
	p.appendNumber(`,"time_ms":`, uint64(entry.At))
}

func (p *printer) printShardRecord(entry audit.Entry, record *message.ShardRecord, issued []*message.Lease, groupDecisions []*message.GroupDecision) {
	if !p.isSelected(entry) {
		return
	}
	if record.HaltReason != "" || record.Resume != nil {
		p.printRecord(entry, record)
	}
	if len(groupDecisions) > 0 {
		p.printRecord(entry, &message.ShardRecord{Groups: &message.GroupUpdate{Decisions: groupDecisions}})
	}
	for _, decision := range issued {
		cohort := topology.CohortID(decision.Cohort)
		p.startLine(entry)
		p.appendNumber(`,"region":`, uint64(cohort.Region()))
		p.appendNumber(`,"isp":`, uint64(cohort.ISP()))
		p.appendNumber(`,"device_class":`, uint64(cohort.Device()))
		p.appendNumber(`,"sequence":`, decision.Sequence)
		p.appendList(`,"pops":[`, decision.Pops)
		p.appendList(`,"weights":[`, decision.Weights)
		p.appendList(`,"ceilings_kbps":[`, decision.CeilingsKbps)
		p.buffer = strconv.AppendBool(append(p.buffer, `,"hold":`...), decision.Hold)
		p.buffer = append(append(append(p.buffer, `,"digest":"`...), lease.ComputeDigest(decision)...), '"')
		p.endLine()
	}
}

// printRecord compacts the JSON, because protojson varies its white space between builds. Neither step can fail on a
// decoded message.
func (p *printer) printRecord(entry audit.Entry, record proto.Message) {
	p.startLine(entry)
	encoded, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(record)
	line := bytes.NewBuffer(append(p.buffer, `,"record":`...))
	_ = json.Compact(line, encoded)
	p.buffer = line.Bytes()
	p.endLine()
}

// ledgerPrinter is an audit.Consumer. Each ledger record states its own result, so it needs no state.
type ledgerPrinter struct{ *printer }

func (ledgerPrinter) Restore([]byte) error { return nil }

func (p ledgerPrinter) Apply(entry audit.Entry) {
	if !p.isSelected(entry) {
		return
	}
	record, former := proto.Message(&message.LedgerRecord{}), &message.FormerLedgerRecord{}
	options := proto.UnmarshalOptions{DiscardUnknown: true}
	err := options.Unmarshal(entry.Data, record)
	// A record of this release may carry some former fields on, so only a complete match identifies an earlier one.
	if proto.Size(record) < len(entry.Data) && options.Unmarshal(entry.Data, former) == nil && proto.Size(former) == len(entry.Data) {
		record = former
	}
	if err == nil {
		p.printRecord(entry, record)
	}
}
