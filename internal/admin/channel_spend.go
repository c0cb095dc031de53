package admin

import (
	"context"
	"encoding/csv"
	"io"
	"strconv"
	"time"

	"kiwara.example/steer/internal/admin/export"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

const pathChannelSpend = "/v1/channel-spend"

// ChannelSpendRow is the estimated spend of one channel in one budget window.
type ChannelSpendRow struct {
	WindowStart time.Time `json:"window_start"`
	WindowEnd   time.Time `json:"window_end"`
	Channel     string    `json:"channel"`
	Dollars     float64   `json:"dollars" doc:"The viewers' billed bitrates x price. Meters know no channel, so only a single one has their spend."`
}

func (s *server) getChannelSpend(ctx context.Context, query *SpendQuery) ([]ChannelSpendRow, error) {
	periods, current, err := s.listSpendPeriods(ctx, query)
	rows := []ChannelSpendRow{}
	for _, period := range periods {
		for id, micros := range listChannelMicros(period, len(current.Topology.Channels)) {
			if micros != 0 {
				rows = append(rows, ChannelSpendRow{clock.Millis(period.FromMs).Time(), clock.Millis(period.UntilMs).Time(),
					current.Topology.Channels[id].Name, money.Micros(micros).Dollars()})
			}
		}
	}
	return rows, err
}

// listChannelMicros returns the spend of period by ChannelID. No edge reports the cost of a single channel, which is the whole spend.
func listChannelMicros(period *message.SpendPeriod, channelCount int) []int64 {
	if channelCount > 1 {
		return period.ChannelMicros
	}
	var total int64
	for _, micros := range period.ProviderMicros {
		total += micros
	}
	return []int64{total}
}

// PrintChannelSpendCSV writes rows as CSV.
func PrintChannelSpendCSV(output io.Writer, rows []ChannelSpendRow) {
	table := csv.NewWriter(output)
	defer table.Flush()
	_ = table.Write([]string{"window_start", "window_end", "channel", "estimated_dollars"})
	for _, row := range rows {
		_ = table.Write([]string{formatTime(row.WindowStart), formatTime(row.WindowEnd), export.EscapeFormula(row.Channel), strconv.FormatFloat(row.Dollars, 'f', 6, 64)})
	}
}
