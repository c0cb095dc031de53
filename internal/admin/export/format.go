package export

import (
	"cmp"
	"encoding/csv"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

// rowGroupLength bounds the rows that the Parquet writer holds.
const rowGroupLength = 1 << 19

// WriteParquet writes the rows of e as a Parquet file.
func (e *Event) WriteParquet(output io.Writer) error {
	writer := parquet.NewGenericWriter[Row](output, parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(rowGroupLength))
	if err := e.visitRows(func(rows []Row) error {
		_, err := writer.Write(rows)
		return err
	}); err != nil {
		return err
	}
	return writer.Close()
}

// WriteCSV writes the rows of e as CSV with a header.
func (e *Event) WriteCSV(output io.Writer) error {
	table := csv.NewWriter(output)
	var header []string
	for _, field := range parquet.SchemaOf(Row{}).Fields() {
		header = append(header, field.Name())
	}
	// The writer keeps its first error.
	_ = table.Write(header)
	err := e.visitRows(func(rows []Row) error {
		for index := range rows {
			r := &rows[index]
			_ = table.Write([]string{
				formatTime(clock.Millis(r.MinuteMs).Time()), r.Arm, EscapeFormula(r.Region), EscapeFormula(r.ISP), EscapeFormula(r.Device),
				EscapeFormula(r.Channel), EscapeFormula(r.Provider), formatCount(r.ViewerSeconds), formatCount(r.StallSampleSeconds),
				formatCount(r.StalledSeconds), formatCount(r.BitrateSeconds), formatMean(r.MeanBitrateKbps), formatCount(r.StartCount),
				formatMean(r.MeanStartupMs), formatCount(&r.ByteCount), strconv.FormatFloat(money.Micros(r.Micros).Dollars(), 'f', 6, 64),
				r.SpendBasis, strconv.FormatFloat(r.EdgeCoverage, 'g', 4, 64),
			})
		}
		return table.Error()
	})
	table.Flush()
	return cmp.Or(err, table.Error())
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }

func formatCount(count *int64) string {
	if count == nil {
		return ""
	}
	return strconv.FormatInt(*count, 10)
}

func formatMean(mean *float64) string {
	if mean == nil {
		return ""
	}
	return strconv.FormatFloat(*mean, 'f', 1, 64)
}

// EscapeFormula keeps a spreadsheet from evaluating a cell of a CSV file.
func EscapeFormula(cell string) string {
	if cell != "" && strings.IndexByte("=+-@", cell[0]) >= 0 {
		return "'" + cell
	}
	return cell
}
