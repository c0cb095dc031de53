package main

import (
	"context"
	"time"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/admin/invoice"
)

type spendCommand struct {
	clientFlags
	From      time.Time `help:"Only windows that start at or after this UTC date or time, such as 2030-06-01 or 2030-06-01T00:00:00+01:00." placeholder:"DATE"`
	Until     time.Time `help:"Only windows that start before this UTC date or time." placeholder:"DATE"`
	ByChannel bool      `help:"Print the estimated spend of each channel."`
}

func (c *spendCommand) Run(ctx context.Context) error {
	query := admin.SpendQuery{From: c.From, Until: c.Until}
	if c.ByChannel {
		return runQuery(ctx, &c.clientFlags, func(client *admin.Client, ctx context.Context) ([]admin.ChannelSpendRow, error) {
			return client.GetChannelSpend(ctx, query)
		}, admin.PrintChannelSpendCSV)
	}
	return runQuery(ctx, &c.clientFlags, func(client *admin.Client, ctx context.Context) ([]admin.SpendRow, error) {
		return client.GetSpend(ctx, query)
	}, admin.PrintSpendCSV)
}

type invoiceCommand struct {
	clientFlags
	Month string `help:"The calendar month in which the billing month starts, such as 2030-06. The default is the current billing month." placeholder:"MONTH"`
}

func (c *invoiceCommand) Run(ctx context.Context) error {
	return runQuery(ctx, &c.clientFlags, func(client *admin.Client, ctx context.Context) ([]invoice.Invoice, error) {
		return client.GetInvoices(ctx, admin.InvoiceQuery{Month: c.Month})
	}, admin.PrintInvoices)
}
