package planner

import (
	"math"

	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// errorHorizonSeconds is how far ahead the forecasts are whose errors are exported.
	errorHorizonSeconds = 6
	// errorGain is the weight of one matured forecast in those errors.
	errorGain = 0.1
)

// errorMeter compares earlier forecasts with what happened.
type errorMeter struct{ pending []pendingForecast }

type pendingForecast struct {
	dueAt      clock.Millis
	sizeFactor float64
	// pops is parallel to the paths.
	pops []struct{ viewers, capacityKbps float64 }
}

// update adds the forecasts that have matured to s.forecastErrors, and stores the present ones.
func (e *errorMeter) update(s *shardState) {
	for len(e.pending) > 0 && e.pending[0].dueAt <= s.Now {
		e.pending[0].measureErrors(s)
		e.pending = e.pending[1:]
	}
	next := pendingForecast{
		dueAt: s.Now + errorHorizonSeconds*clock.Second, sizeFactor: s.sizes.predictFactor(errorHorizonSeconds / s.segmentSeconds),
		pops: make([]struct{ viewers, capacityKbps float64 }, len(s.paths)),
	}
	for index := range s.paths {
		next.pops[index].viewers = telemetry.CountViewers(s.paths[index].share.GetAudience())
		next.pops[index].capacityKbps = float64(s.paths[index].share.GetCapacityKbps())
	}
	e.pending = append(e.pending, next)
}

func (f *pendingForecast) measureErrors(s *shardState) {
	var viewers, viewerError, capacityKbps, capacityError float64
	for index, forecast := range f.pops {
		share := s.paths[index].share
		viewers += telemetry.CountViewers(share.GetAudience())
		viewerError += math.Abs(forecast.viewers - telemetry.CountViewers(share.GetAudience()))
		capacityKbps += float64(share.GetCapacityKbps())
		capacityError += math.Abs(forecast.capacityKbps - float64(share.GetCapacityKbps()))
	}
	errors := &s.forecastErrors
	errors.viewers += errorGain * (min(viewerError/max(viewers, 1), 1) - errors.viewers)
	errors.capacity += errorGain * (min(capacityError/max(capacityKbps, 1), 1) - errors.capacity)
	errors.segmentSize += errorGain * (math.Abs(f.sizeFactor/s.sizeFactor-1) - errors.segmentSize)
}
