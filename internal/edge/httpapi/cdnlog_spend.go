package httpapi

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi/cdnlog"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/runtime/clock"
)

// logStoreTimeout is how long a request waits for the ledgers.
const logStoreTimeout = 4 * time.Second

var errSpendNotStored = errors.New("no majority of the ledgers has stored the spend yet; send the same body again")

// spendLines are a request's lines of one PoP and window.
type spendLines struct {
	lines []linesample.Line
	// textHashes is parallel to lines, and has the hashes that earlier releases gave them.
	textHashes []uint64
	// hasRequestID means that those differ.
	hasRequestID bool
}

// addSpend adds the line of request, whose text has textHash.
func (b *logBatch) addSpend(request *cdnlog.Request, pop topology.PopID, textHash uint64) {
	if request.ByteCount == 0 {
		return
	}
	windows := b.catalog.topology.Windows
	key := linesample.Key{Window: windows.WindowAt(request.At), Pop: pop}
	spend := b.linesByKey[key]
	if spend == nil {
		spend = &spendLines{}
		b.linesByKey[key] = spend
	}
	if request.HasCoarseTime && (len(request.ID) == 0 || b.isDefaultFormat) {
		// Another request may have the same text, so the line is a repeat only after the same lines.
		textHash = b.prefixHash
	}
	line := linesample.Line{Hash: textHash, ByteCount: request.ByteCount, OffsetMs: uint32(request.At - windows.StartOf(key.Window))}
	if len(request.ID) > 0 {
		line.Hash, spend.hasRequestID = hashRequest(request), true
	}
	if len(request.Pop) == 0 && len(b.popName) == 0 {
		line.ArrivalRank = linesample.Unranked
	}
	spend.lines, spend.textHashes = append(spend.lines, line), append(spend.textHashes, textHash)
}

// hashRequest omits whatever a log's shipper may add or reformat. It covers more than the identifier, because two servers may
// use the same one, as Varnish does.
func hashRequest(request *cdnlog.Request) uint64 {
	hash := combineHashes(uint64(request.At), uint64(request.ByteCount))
	for _, text := range [...][]byte{request.ID, request.Token, request.Host, request.Path} {
		hash = combineHashes(hash, xxhash.Sum64(text))
	}
	return hash
}

func combineHashes(first, second uint64) uint64 {
	var pair [16]byte
	binary.LittleEndian.PutUint64(pair[:], first)
	binary.LittleEndian.PutUint64(pair[8:], second)
	return xxhash.Sum64(pair[:])
}

// storeSpend returns nil once the batch's spend survives the loss of this edge and of a minority of the ledgers.
func (b *logBatch) storeSpend(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, logStoreTimeout)
	defer cancel()
	firstWindow := topology.BudgetWindow(math.MaxInt64)
	for key, spend := range b.linesByKey {
		if err := b.selectHashes(ctx, key, spend); err != nil {
			return err
		}
		if version := b.countLines(key, spend.lines); version > 0 {
			b.version, firstWindow = max(b.version, version), min(firstWindow, key.Window)
		}
	}
	if b.version == 0 {
		return nil
	}
	return b.waitForLedgers(ctx, func(now clock.Millis, edge Edge) <-chan struct{} {
		return edge.CheckLogLinesStored(now, b.version, firstWindow)
	})
}

// selectHashes gives the lines their textHashes if an earlier release may have counted them.
func (b *logBatch) selectHashes(ctx context.Context, key linesample.Key, spend *spendLines) error {
	t := b.catalog.topology
	if !spend.hasRequestID || !t.Pops[key.Pop].IsDeclared {
		return nil
	}
	var isTextHashed bool
	err := b.waitForLedgers(ctx, func(now clock.Millis, edge Edge) (changed <-chan struct{}) {
		if key.IsOpen(now, t.Windows) {
			isTextHashed, changed = edge.IsLogTextHashed(now, key.Window)
		}
		return changed
	})
	if isTextHashed {
		for index, hash := range spend.textHashes {
			spend.lines[index].Hash = hash
		}
	}
	return err
}

// waitForLedgers calls check in the core until it returns nil, each time that its last result has been closed.
func (b *logBatch) waitForLedgers(ctx context.Context, check func(now clock.Millis, edge Edge) (changed <-chan struct{})) error {
	for {
		var changed <-chan struct{}
		b.server.options.Do(func(now clock.Millis, edge Edge) { changed = check(now, edge) })
		if changed == nil {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return errSpendNotStored
		}
	}
}

// countLines returns the result of Edge.CountLogLines.
func (b *logBatch) countLines(key linesample.Key, lines []linesample.Line) (version uint64) {
	t := b.catalog.topology
	start := t.Windows.StartOf(key.Window)
	newestAt := b.findNewestTime(start, lines)
	b.server.options.Do(func(now clock.Millis, edge Edge) { version = edge.CountLogLines(now, key, lines, newestAt) })
	if version == 0 && t.Pops[key.Pop].IsDeclared {
		b.result.Uncounted += len(lines)
		at := start + clock.Millis(lines[0].OffsetMs)
		b.result.FirstError = cmp.Or(b.result.FirstError,
			fmt.Sprintf("the time %s is in a budget window that has closed or not begun", at.Time().UTC().Format(time.RFC3339)))
	}
	return version
}

// findNewestTime ignores a line that is dated in the future, which would hide the later ones.
func (b *logBatch) findNewestTime(windowStart clock.Millis, lines []linesample.Line) (newestAt clock.Millis) {
	for _, line := range lines {
		if at := windowStart + clock.Millis(line.OffsetMs); at <= b.flushedAt+clock.MaxSkew {
			newestAt = max(newestAt, at)
		}
	}
	return newestAt
}
