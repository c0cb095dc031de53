package remote

import (
	"context"
	"net/http"

	"kiwara.example/steer/internal/edge/batchapi"
	"kiwara.example/steer/internal/edge/relay"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/runtime/pki"
)

// transport carries the players' messages to the edges in one wire format. It is safe for concurrent use.
type transport interface {
	// exchangeBatches sends batches to the edge at baseURL and stores the replies in them. It is called in each step for
	// each edge in use, also with no batch. After an error, none of the batches counts as answered.
	exchangeBatches(ctx context.Context, baseURL string, batches []*plant.Batch) error
	close()
}

// newTransport returns the transport of the scenario. It may call onPushes from any goroutine.
func newTransport(options *Options, onPushes func(relay.Pushes)) (transport, error) {
	client, err := pki.NewHTTPClient(options.SecretsDirectory, pki.LogStream)
	if options.Scenario.Conditions == nil {
		return &packedTransport{client: client, isUnbatched: options.Unbatched}, err
	}
	t := &relayTransport{client: client, route: uint16(options.Index + 1), chunkLength: relay.MaxMessageCount, onPushes: onPushes}
	if options.Unbatched {
		t.chunkLength = 1
	}
	return t, err
}

// packedTransport uses version 1 of the packed format, which has reports and directives only.
type packedTransport struct {
	client      *http.Client
	isUnbatched bool
}

func (t *packedTransport) close() { t.client.CloseIdleConnections() }

// exchangeBatches packs the batches in place: an overloaded edge keeps a whole second of them in flight.
func (t *packedTransport) exchangeBatches(ctx context.Context, baseURL string, batches []*plant.Batch) (err error) {
	if len(batches) != 1 {
		parts := make([]batchapi.Part, len(batches))
		for index, batch := range batches {
			parts[index] = batchapi.Part{Reports: batch.Reports, Directives: batch.Directives}
		}
		return batchapi.SendParts(ctx, t.client, baseURL, parts)
	}
	batch := batches[0]
	chunkLength := len(batch.Reports)
	if t.isUnbatched {
		chunkLength = 1
	}
	for start := 0; start < len(batch.Reports) && err == nil; start += chunkLength {
		_, err = batchapi.SendReports(ctx, t.client, baseURL, batch.Reports[start:][:chunkLength], batch.Directives[start:])
	}
	return err
}

// relayTransport uses version 2, which has every kind of message and returns the edge's pushes.
type relayTransport struct {
	client *http.Client
	route  uint16
	// chunkLength is the most messages of each kind in one request.
	chunkLength int
	onPushes    func(relay.Pushes)
}

func (t *relayTransport) close() { t.client.CloseIdleConnections() }

func (t *relayTransport) exchangeBatches(ctx context.Context, baseURL string, batches []*plant.Batch) error {
	var all relay.Messages
	for _, batch := range batches {
		all.Reports = append(all.Reports, batch.Reports...)
		all.Directives = append(all.Directives, batch.Directives...)
		all.Joins = append(all.Joins, batch.Joins...)
		all.Polls = append(all.Polls, batch.Polls...)
		all.Records = append(all.Records, batch.Records...)
	}
	if err := t.exchangeMessages(ctx, baseURL, all); err != nil {
		return err
	}
	for _, batch := range batches {
		copy(batch.Directives, takePrefix(&all.Directives, len(batch.Directives)))
		copy(batch.Joins, takePrefix(&all.Joins, len(batch.Joins)))
		copy(batch.Polls, takePrefix(&all.Polls, len(batch.Polls)))
	}
	return nil
}

// exchangeMessages sends at least one request, which fetches the pushes. The replies land in the arrays of unsent.
func (t *relayTransport) exchangeMessages(ctx context.Context, baseURL string, unsent relay.Messages) error {
	for {
		exchange := relay.Exchange{Route: t.route, Messages: relay.Messages{
			Reports: takePrefix(&unsent.Reports, t.chunkLength), Directives: takePrefix(&unsent.Directives, t.chunkLength),
			Joins: takePrefix(&unsent.Joins, t.chunkLength), Polls: takePrefix(&unsent.Polls, t.chunkLength),
			Records: takePrefix(&unsent.Records, t.chunkLength),
		}}
		if err := batchapi.SendExchange(ctx, t.client, baseURL, &exchange); err != nil {
			return err
		}
		t.onPushes(exchange.Pushes)
		if len(unsent.Reports)+len(unsent.Joins)+len(unsent.Polls)+len(unsent.Records) == 0 {
			return nil
		}
	}
}

// takePrefix removes and returns up to length leading elements of *list.
func takePrefix[T any](list *[]T, length int) []T {
	prefix := (*list)[:min(length, len(*list))]
	*list = (*list)[len(prefix):]
	return prefix
}
