package admin

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kiwara.example/steer/internal/admin/invoice"
	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

const pathInvoices = "/v1/invoices"

// InvoiceQuery selects a billing month.
type InvoiceQuery struct {
	Month string `query:"month" doc:"The calendar month in which it starts, such as 2030-06. The default is each provider's current one."`
}

func (s *server) getInvoices(ctx context.Context, query *InvoiceQuery) ([]invoice.Invoice, error) {
	var instant time.Time
	s.host.Do(func(now clock.Millis, _ *node.Node) { instant = now.Time() })
	if query.Month != "" {
		first, err := time.Parse("2006-1", query.Month)
		if err != nil {
			return nil, huma.Error422UnprocessableEntity(fmt.Sprintf("month %q is not a year and a month, such as 2030-06", query.Month))
		}
		if oldest := instant.Add(-ledger.SpendRetention.Duration()); first.Before(oldest) {
			return nil, huma.Error422UnprocessableEntity(fmt.Sprintf("month %s starts before %s, and older spend is not retained", query.Month, oldest.Format(time.DateOnly)))
		}
		instant = first
	}
	periods, _, err := s.listSpendPeriods(ctx, &SpendQuery{From: instant.AddDate(0, 0, -62), Until: instant.AddDate(0, 2, 0)})
	if err != nil {
		return nil, err
	}
	var current *settings.Settings
	s.host.Do(func(_ clock.Millis, n *node.Node) { current = getLedger(n).GetHistory().GetCurrent() })
	if current == nil {
		return nil, huma.Error503ServiceUnavailable("the ledger has not committed the first settings yet")
	}
	return invoice.List(current, periods, invoice.Month{Instant: instant, IsCurrent: query.Month == ""}), nil
}

// GetInvoices returns each provider's invoice of a billing month.
func (c *Client) GetInvoices(ctx context.Context, query InvoiceQuery) ([]invoice.Invoice, error) {
	return callLedger[[]invoice.Invoice](ctx, c, http.MethodGet, pathInvoices+"?month="+url.QueryEscape(query.Month), nil)
}

// PrintInvoices prints a table for each invoice, and their sum.
func PrintInvoices(output io.Writer, invoices []invoice.Invoice) {
	var dollars float64
	for _, i := range invoices {
		header := fmt.Sprintf("%s, %s to %s\tQUANTITY\tDOLLARS", i.Provider, i.MonthStart.Format(time.DateOnly), i.MonthEnd.AddDate(0, 0, -1).Format(time.DateOnly))
		printTable(output, header, i.Lines, func(line invoice.Line) string {
			return fmt.Sprintf("  %s\t%.15g %s\t%.4f", line.Item, math.Round(1000*line.Quantity)/1000, line.Unit, line.Dollars)
		})
		fmt.Fprintf(output, "  total, by the contract of settings version %d: $%.2f\n", i.SettingsVersion, i.Dollars)
		dollars += i.Dollars
	}
	fmt.Fprintf(output, "\nAll providers: $%.2f\n", dollars)
}

func printContracts(output io.Writer, contracts []status.Contract) {
	printTable(output, "CONTRACT\tSINCE\tGB\tCOMMITMENT GB\tSHARE\tNOW\tMIN SHARE", contracts, func(c status.Contract) string {
		row := fmt.Sprintf("%s\t%s\t%.1f\t%.12g\t%.1f%%\t%.1f%%\t%.1f%%", c.Provider, c.MonthStart.Format(time.DateOnly), c.MonthGB, c.CommitmentGB,
			100*c.MonthShare, 100*c.CurrentShare, 100*c.MinShare)
		if c.YieldsTo != "" {
			row += ", yields to " + c.YieldsTo
		}
		return row
	})
}
