package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/admin/minutes"
	"kiwara.example/steer/internal/protocol/message"
)

// minuteTimeout bounds the transfer of one minute.
const minuteTimeout = 10 * time.Second

// minuteCatalog says which ledgers have each minute. It is not safe for concurrent use.
type minuteCatalog struct {
	ledgers []endpoint
	// path is pathMinutes or pathNodeMinutes.
	path string
	// summaries has the best record of each minute, oldest first.
	summaries []*message.MinuteSummary
	// copies is keyed by the minute's start, and has the best record first.
	copies map[int64][]minuteCopy
	// failureCounts is parallel to ledgers.
	failureCounts []int
}

type minuteCopy struct {
	ledgerIndex int
	summary     *message.MinuteSummary
}

// fetchMinuteCatalog lists the minutes of all of ledgers that answer. If none does, it returns an empty catalog and an error.
func fetchMinuteCatalog(ctx context.Context, ledgers []endpoint, path string) (*minuteCatalog, error) {
	c := &minuteCatalog{ledgers: ledgers, path: path, copies: map[int64][]minuteCopy{}, failureCounts: make([]int, len(ledgers))}
	replies, errs := getFromAll[MinuteIndex](ctx, ledgers, path, requestTimeout, peerTimeout)
	for ledgerIndex, reply := range replies {
		index := &message.MinuteIndex{}
		errs[ledgerIndex] = cmp.Or(errs[ledgerIndex], proto.Unmarshal(reply.Index, index))
		for _, summary := range index.Minutes {
			c.copies[summary.StartMs] = append(c.copies[summary.StartMs], minuteCopy{ledgerIndex, summary})
		}
	}
	for _, start := range slices.Sorted(maps.Keys(c.copies)) {
		slices.SortStableFunc(c.copies[start], func(a, b minuteCopy) int { return cmp.Compare(b.summary.PartCount, a.summary.PartCount) })
		c.summaries = append(c.summaries, c.copies[start][0].summary)
	}
	if !slices.Contains(errs, nil) {
		return c, newUnreachableError(errs)
	}
	return c, nil
}

// fetchMinute returns the best record of the minute of summary that a ledger delivers. It asks those last that have failed before.
func (c *minuteCatalog) fetchMinute(ctx context.Context, summary *message.MinuteSummary) (minutes.Minute, error) {
	copies := c.copies[summary.StartMs]
	slices.SortStableFunc(copies, func(a, b minuteCopy) int { return c.failureCounts[a.ledgerIndex] - c.failureCounts[b.ledgerIndex] })
	var failures []error
	for _, stored := range copies {
		minute, err := c.fetchCopy(ctx, c.ledgers[stored.ledgerIndex], summary.StartMs)
		if err == nil {
			return minute, nil
		}
		c.failureCounts[stored.ledgerIndex]++
		failures = append(failures, err)
	}
	return minutes.Minute{}, errors.Join(failures...)
}

func (c *minuteCatalog) fetchCopy(ctx context.Context, ledger endpoint, startMs int64) (minutes.Minute, error) {
	ctx, cancel := context.WithTimeout(ctx, minuteTimeout)
	defer cancel()
	var reply MinuteFile
	if err := ledger.call(ctx, http.MethodGet, fmt.Sprintf("%s?start_ms=%d", c.path+pathMinuteSuffix, startMs), nil, &reply); err != nil {
		return minutes.Minute{}, err
	}
	return minutes.Decode(reply.File)
}
