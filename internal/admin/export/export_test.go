package export

import (
	"bytes"
	"encoding/csv"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"kiwara.example/steer/internal/admin/incident"
	"kiwara.example/steer/internal/admin/minutes"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	startTime = 525_960 * clock.Hour
	formula   = `=HYPERLINK("x","<b>y")`
)

func newEvent(t *topology.Topology, now clock.Millis, recorded []minutes.Minute) *Event {
	event := &Event{Topology: t, Until: math.MaxInt64, Now: now}
	for _, minute := range recorded {
		event.Summaries = append(event.Summaries, minute.Summary)
	}
	event.ReadMinute = func(summary *message.MinuteSummary) (minutes.Minute, error) {
		return recorded[slices.Index(event.Summaries, summary)], nil
	}
	return event
}

// newSteadyEvent has, in each of the minutes after startTime, a viewer at 1,000 kbit/s and one who reports nothing at 3,000.
func newSteadyEvent(t *testing.T, minuteIndices ...clock.Millis) *Event {
	deployment, err := config.Load("../../config/testdata/deployment.yaml")
	require.NoError(t, err)
	indexed := topology.New(deployment)
	deployment.ISPs[0], deployment.Providers[0].Name = formula, formula
	var recorded []minutes.Minute
	for _, index := range minuteIndices {
		summary := &message.MinuteSummary{StartMs: int64(startTime + index*clock.Minute), Coverage: 1, ObservedShare: 1, CapDollars: 10}
		recorded = append(recorded, minutes.NewMinute(summary, []experience.Cell{
			{Key: experience.NewKey(topology.NewCohortID(0, 0, 0), 0, 0, true), Totals: experience.Totals{60, 60, 0, 60, 60_000, 60_000 * 8000, 0, 2, 3000}},
			{Key: experience.NewKey(topology.NewCohortID(1, 1, 1), 0, 0, false), Totals: experience.Totals{60, 0, 0, 0, 0, 180_000 * 24_000, 180_000}},
		}))
	}
	return newEvent(indexed, startTime+clock.Hour, recorded)
}

func listRows(t *testing.T, event *Event) []Row {
	var file bytes.Buffer
	require.NoError(t, event.WriteParquet(&file))
	rows, err := parquet.Read[Row](bytes.NewReader(file.Bytes()), int64(file.Len()))
	require.NoError(t, err)
	return rows
}

func TestCSVMarksWhatIsUnknownAndKeepsNamesAsText(t *testing.T) {
	event := newSteadyEvent(t, 0)
	event.Now = startTime + clock.Minute
	event.Spend = []Spend{{startTime, startTime + clock.Hour, 0, Amount{4000, 10}}, {startTime, startTime + clock.Hour, 1, Amount{7, 1}}}
	var text strings.Builder
	require.NoError(t, event.WriteCSV(&text))
	records, err := csv.NewReader(strings.NewReader(text.String())).ReadAll()
	require.NoError(t, err)
	expected := []string{
		"minute|arm|region|isp|device|channel|provider|viewer_seconds|stall_sample_seconds|stalled_seconds|bitrate_sample_seconds|mean_bitrate_kbps|" +
			"startup_sample_count|mean_startup_ms|bytes|dollars|spend_basis|edge_coverage",
		"2030-01-01T00:00:00Z|steered|north|'" + formula + "|tv|default|'" + formula + "|60|60|0|60|1000.0|2|1500.0|1000|0.000001|apportioned|1",
		"2030-01-01T00:00:00Z|unsteered|south|cablecom|desktop|default|'" + formula + "|60|0||0||0||3000|0.000009|apportioned|1",
		"2030-01-01T00:00:00Z||||||bravo||||||||7|0.000001|unattributed|1",
	}
	var actual []string
	for _, record := range records {
		actual = append(actual, strings.Join(record, "|"))
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("rows:\n%s\nexpected:\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
	if rows := listRows(t, event); rows[0].ISP != formula || *rows[0].StalledSeconds != 0 || rows[1].StalledSeconds != nil {
		t.Errorf("Parquet rows %+v, expected the plain name, and stalls only in the first", rows)
	}
}

func TestSpendOfUnrecordedMinutesIsUnattributed(t *testing.T) {
	event := newSteadyEvent(t, 2, 3, 6)
	event.Now = startTime + 7*clock.Minute + 30*clock.Second
	event.Spend = []Spend{{startTime - 500*clock.Hour, startTime - 499*clock.Hour, 0, Amount{9, 9}}, {startTime, startTime + clock.Hour, 0, Amount{5500, 55}}}
	type share struct {
		minuteIndex clock.Millis
		basis       string
		byteCount   int64
	}
	var actual []share
	for _, row := range listRows(t, event) {
		actual = append(actual, share{(clock.Millis(row.MinuteMs) - startTime) / clock.Minute, row.SpendBasis, row.ByteCount})
	}
	const a, u = basisApportioned, basisUnattributed
	expected := []share{{-30_000, u, 9}, {2, a, 250}, {2, a, 750}, {3, a, 250}, {3, a, 750}, {4, u, 1000}, {5, u, 1000}, {6, a, 250}, {6, a, 750}, {7, u, 500}}
	if !slices.Equal(actual, expected) {
		t.Errorf("rows %v, expected %v", actual, expected)
	}
}

func TestSpendBeforeTheFirstRecordIsUnattributed(t *testing.T) {
	// Each recorded minute explains 30 MB.
	for startedAt, expected := range map[clock.Millis][5]int64{
		0:                            {20e6, 20e6, 20e6, 30e6, 30e6},
		startTime + 90*clock.Second:  {0, 20e6, 40e6, 30e6, 30e6},
		startTime + 190*clock.Second: {0, 0, 0, 60e6, 60e6},
	} {
		event := newSteadyEvent(t, 3, 4)
		event.Now, event.StartedAt = startTime+5*clock.Minute, startedAt
		event.Spend = []Spend{{startTime, startTime + clock.Hour, 0, Amount{120e6, 1200}}}
		var actual [5]int64
		for _, row := range listRows(t, event) {
			index := (clock.Millis(row.MinuteMs) - startTime) / clock.Minute
			actual[index] += row.ByteCount
			if (row.SpendBasis == basisUnattributed) != (index < 3) {
				t.Errorf("minute %d has the basis %s", index, row.SpendBasis)
			}
		}
		if actual != expected {
			t.Errorf("a deployment that started at %d has the bytes %v, expected %v", startedAt, actual, expected)
		}
	}
}

func TestAdjacentRangesAddUpToTheSpendOfAnyWindows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		event := newSteadyEvent(t, slices.DeleteFunc([]clock.Millis{0, 1, 2, 3, 4, 5, 6, 7}, func(clock.Millis) bool { return random.IntN(3) == 0 })...)
		var expected, actual Amount
		length := clock.Millis(10+random.IntN(300)) * clock.Second
		for from := startTime - clock.Millis(random.IntN(100_000)); from < startTime+9*clock.Minute; from += length {
			amount := Amount{random.Int64N(1 << 55), money.Micros(random.Int64N(1 << 40))}
			event.Spend = append(event.Spend, Spend{from, from + length, random.IntN(2), amount})
			expected.add(amount)
		}
		boundary := startTime + clock.Millis(random.IntN(8))*clock.Minute
		for _, selected := range [][2]clock.Millis{{0, boundary}, {boundary, math.MaxInt64}} {
			event.From, event.Until = selected[0], selected[1]
			require.NoError(t, event.visitRows(func(rows []Row) error {
				for _, row := range rows {
					actual.add(Amount{max(row.ByteCount, 0), money.Micros(max(row.Micros, 0))})
				}
				return nil
			}))
		}
		if actual != expected {
			t.Fatalf("windows of %d ms: the rows have %+v, expected %+v", length, actual, expected)
		}
	}
}

func TestReportHasItsFiguresAndKeepsNamesAsText(t *testing.T) {
	event := newSteadyEvent(t, 2, 3, 6)
	event.Now = startTime + 7*clock.Minute
	event.Summaries[1].LateViewerCount = 60
	event.Spend = []Spend{{startTime, startTime + clock.Hour, 0, Amount{5e9, 12_000_000}}}
	during, before := (startTime + 3*clock.Minute).Time(), (startTime - clock.Hour).Time()
	event.Incidents = []incident.Incident{{StartedAt: during, Summary: formula + " fails"}, {StartedAt: before, EndedAt: before, Summary: "an earlier one"}}
	var page strings.Builder
	require.NoError(t, event.WriteReport(&page))
	for text, isExpected := range map[string]bool{
		"2030-01-01 00:02:00 to 2030-01-01 00:07:00": true, "during 2 of these minutes": true, "1000 kbit/s": true, "50% of the time": true, "1.5 s": true,
		"<td>$12.00</td><td>$10.00</td><td>120%</td>": true, "&lt;b&gt;y&#34;) fails": true, "Unsteered": true, "up to 60 passive": true,
		"<b>": false, "an earlier one": false, "NaN": false, "<script": false, "src=": false,
	} {
		if strings.Contains(page.String(), text) != isExpected {
			t.Errorf("whether the page has %q is %v", text, !isExpected)
		}
	}
	event.From = startTime + 7*clock.Minute
	if err := event.WriteReport(&page); err == nil {
		t.Error("a range without viewers gave a report")
	}
}
