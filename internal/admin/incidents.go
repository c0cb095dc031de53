package admin

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kiwara.example/steer/internal/admin/incident"
	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/admin/timeline"
	"kiwara.example/steer/internal/runtime/clock"
)

// IncidentQuery selects the incidents that overlap a range of time.
type IncidentQuery struct {
	From  time.Time `query:"from" doc:"Only incidents that had not ended by this time."`
	Until time.Time `query:"until" doc:"Only incidents that had started by this time."`
	Limit int       `query:"limit" minimum:"0" doc:"Only this many of the newest ended incidents. The default is all."`
}

func (s *server) getIncidents(_ context.Context, query *IncidentQuery) ([]incident.Incident, error) {
	endedCount := 0
	return s.history.listIncidents(func(i *incident.Incident) bool {
		if !i.Overlaps(query.From, query.Until) {
			return false
		}
		if i.IsOpen() {
			return true
		}
		endedCount++
		return query.Limit == 0 || endedCount <= query.Limit
	}), nil
}

// GetIncidents lists the incidents that lasted at the time at, or all for the zero time.
func (c *Client) GetIncidents(ctx context.Context, at time.Time) ([]incident.Incident, error) {
	return callLedger[[]incident.Incident](ctx, c, http.MethodGet, pathIncidents+SpendQuery{From: at, Until: at}.encode(), nil)
}

type seriesQuery struct {
	Scope   timeline.Scope `query:"scope" default:"service" enum:"service,region,pop,provider,isp"`
	Name    string         `query:"name" maxLength:"400" doc:"The name of the region, PoP, provider or ISP."`
	AfterMs int64          `query:"after_ms" minimum:"0" doc:"Only samples after this Unix time."`
}

func (s *server) getSeries(_ context.Context, query *seriesQuery) ([]status.Sample, error) {
	series := timeline.FindSeries(s.host.GetSettings().Topology.Deployment, query.Scope, query.Name)
	if series == nil {
		return nil, huma.Error404NotFound(fmt.Sprintf("no %s is named %q", query.Scope, query.Name))
	}
	return s.history.listFrames(clock.Millis(query.AfterMs) - timeline.Interval/2 + 1).ListSamples(series), nil
}

const pathMoment = "/v1/timeline/moment"

type momentQuery struct {
	At time.Time `query:"at" required:"true"`
}

func (s *server) getMoment(_ context.Context, query *momentQuery) (*timeline.Moment, error) {
	moment := s.history.listFrames(0).FindMoment(s.host.GetSettings().Topology.Deployment, clock.FromTime(query.At))
	if moment == nil {
		return nil, huma.Error404NotFound("no state is on record for " + query.At.UTC().Format(time.RFC3339))
	}
	return moment, nil
}
