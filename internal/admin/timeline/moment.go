package timeline

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// storedHealths defines the values of message.TimelineState.PopHealths.
var storedHealths = []status.PopHealth{status.PopHealthy, status.PopDegraded, status.PopSilent, status.PopUnknown}

// Moment is the state of the deployment during one frame.
type Moment struct {
	IsPartial  bool          `json:"is_partial" doc:"An edge did not report."`
	CapDollars float64       `json:"cap_dollars"`
	IsFrozen   bool          `json:"is_frozen"`
	Overrides  []string      `json:"overrides"`
	Regions    []GroupMoment `json:"regions"`
	Pops       []PopMoment   `json:"pops" doc:"Those that the deployment had then."`
}

// GroupMoment is the audience of a region or PoP during one frame. Unknown figures are absent.
type GroupMoment struct {
	Name        string   `json:"name"`
	ViewerCount *int64   `json:"viewer_count,omitempty"`
	StallRatio  *float32 `json:"stall_ratio,omitempty"`
}

// PopMoment is the state of a PoP during one frame.
type PopMoment struct {
	GroupMoment
	Health    status.PopHealth `json:"health" enum:"healthy,degraded,silent,unknown"`
	IsDrained bool             `json:"is_drained"`
	LoadRatio *float32         `json:"load_ratio,omitempty" doc:"The reported load over the reported capacity."`
}

func newState(cluster *status.Cluster) *message.TimelineState {
	state := &message.TimelineState{CapDollars: cluster.Budget.CapDollars, IsFrozen: cluster.Freeze.IsFrozen}
	for _, override := range cluster.Overrides {
		state.Overrides = append(state.Overrides, override.Description)
	}
	for _, pop := range cluster.Pops {
		loadRatio := unknown
		if pop.HasCurrentReport() && pop.LoadKbps != nil && pop.CapacityKbps > 0 {
			loadRatio = float32(*pop.LoadKbps) / float32(pop.CapacityKbps)
		}
		state.PopHealths = append(state.PopHealths, uint32(slices.Index(storedHealths, pop.Health)))
		state.PopIsDrained = append(state.PopIsDrained, pop.IsDrained)
		state.PopLoadRatios = append(state.PopLoadRatios, loadRatio)
	}
	return state
}

// FindMoment returns the state in the frame that contains at, or nil if none is recorded.
func (f Frames) FindMoment(deployment *config.Deployment, at clock.Millis) *Moment {
	frames := f.SelectRange(at-Interval+1, at+1)
	if len(frames) == 0 || frames[0].State == nil {
		return nil
	}
	frame, state := frames[0], frames[0].State
	describeGroup := func(name string, values []float32, index int) GroupMoment {
		sample := frames.ListSamples(func(*message.TimelineFrame) Figures { return readFigures(values, index) })[0]
		return GroupMoment{name, sample.ViewerCount, sample.StallRatio}
	}
	moment := &Moment{IsPartial: frame.IsPartial, CapDollars: state.CapDollars, IsFrozen: state.IsFrozen, Overrides: append([]string{}, state.Overrides...)}
	for index, region := range deployment.Regions {
		moment.Regions = append(moment.Regions, describeGroup(region.Name, frame.Regions, index))
	}
	for index := range min(len(deployment.Pops), len(state.PopHealths), len(state.PopIsDrained), len(state.PopLoadRatios)) {
		moment.Pops = append(moment.Pops, PopMoment{
			GroupMoment: describeGroup(deployment.Pops[index].Name, frame.Pops, index),
			Health:      storedHealths[min(int(state.PopHealths[index]), len(storedHealths)-1)],
			IsDrained:   state.PopIsDrained[index], LoadRatio: omitUnknown(float64(state.PopLoadRatios[index])),
		})
	}
	return moment
}

// omitUnknown returns nil for NaN.
func omitUnknown(value float64) *float32 {
	if math.IsNaN(value) {
		return nil
	}
	return new(float32(value))
}
