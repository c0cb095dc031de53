package admin

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net/url"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

// SpendQuery selects the budget windows that start in a range of time.
type SpendQuery struct {
	From  time.Time `query:"from" doc:"Only windows that start at or after this time."`
	Until time.Time `query:"until" doc:"Only windows that start before this time."`
}

func (q SpendQuery) encode() string {
	values := url.Values{}
	for name, instant := range map[string]time.Time{"from": q.From, "until": q.Until} {
		if !instant.IsZero() {
			values.Set(name, instant.Format(time.RFC3339Nano))
		}
	}
	return "?" + values.Encode()
}

func (s *server) listSpendPeriods(ctx context.Context, query *SpendQuery) (periods []*message.SpendPeriod, current *settings.Settings, err error) {
	from := clock.FromTime(query.From)
	until := clock.Millis(math.MaxInt64)
	if !query.Until.IsZero() {
		until = clock.FromTime(query.Until)
	}
	if until <= from {
		return nil, nil, huma.Error422UnprocessableEntity(fmt.Sprintf("until %s is not after from %s", formatTime(query.Until), formatTime(query.From)))
	}
	if err := s.confirmCurrentLog(ctx); err != nil {
		return nil, nil, err
	}
	s.host.Do(func(_ clock.Millis, n *node.Node) {
		if getLedger(n).GetHalt() != nil {
			err = huma.Error503ServiceUnavailable("the ledger is halted, and its log lacks spend until steer resume has rebuilt it")
			return
		}
		periods = getLedger(n).ListSpendPeriods(from, until)
		current = getLedger(n).GetHistory().GetCurrent()
	})
	return periods, current, err
}

func (s *server) getSpend(ctx context.Context, query *SpendQuery) ([]SpendRow, error) {
	periods, current, err := s.listSpendPeriods(ctx, query)
	rows := []SpendRow{}
	for _, period := range periods {
		for index, byteCount := range period.ProviderBytes {
			if provider := current.Topology.Deployment.Providers[index]; byteCount != 0 {
				rows = append(rows, SpendRow{clock.Millis(period.FromMs).Time(), clock.Millis(period.UntilMs).Time(),
					provider.Name, provider.Tier, byteCount, money.Micros(period.ProviderMicros[index]).Dollars()})
			}
		}
	}
	return rows, err
}

type csvResponse struct {
	ContentType string `header:"Content-Type"`
	Body        []byte
}

func (s *server) getSpendCSV(ctx context.Context, query *SpendQuery) (*csvResponse, error) {
	rows, err := s.getSpend(ctx, query)
	var body bytes.Buffer
	PrintSpendCSV(&body, rows)
	return &csvResponse{"text/csv; charset=utf-8", body.Bytes()}, err
}
