package admin

import (
	"strings"
	"testing"
	"time"
)

func TestSpendCSVKeepsFormulasAndSeparatorsAsText(t *testing.T) {
	start := time.Date(2030, 1, 1, 20, 0, 0, 0, time.UTC)
	var output strings.Builder
	PrintSpendCSV(&output, []SpendRow{
		{start, start.Add(time.Hour), `=HYPERLINK("x",1)`, "premium", 1_500_000_000, 0.012},
		{start, start.Add(time.Hour), "a-b", "standard", 1, 0.000001},
	})
	const expected = `window_start,window_end,provider,tier,bytes,dollars
2030-01-01T20:00:00Z,2030-01-01T21:00:00Z,"'=HYPERLINK(""x"",1)",premium,1500000000,0.012000
2030-01-01T20:00:00Z,2030-01-01T21:00:00Z,a-b,standard,1,0.000001
`
	if output.String() != expected {
		t.Errorf("got:\n%s\nexpected:\n%s", &output, expected)
	}
}
