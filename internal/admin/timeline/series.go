package timeline

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/message"
)

// figureCount is the number of values that a frame holds for each group.
const figureCount = 6

var unknown = float32(math.NaN())

// Figures describe one group of viewers during one frame. An unknown figure is NaN.
type Figures struct {
	Viewers, StalledViewers, BitrateSumKbps, DollarsPerHour, MovesPerSecond, RefusedPerSecond float64
}

func newFigures(audience status.Audience, movesPerSecond float64) Figures {
	return Figures{
		Viewers: float64(audience.ViewerCount), StalledViewers: float64(audience.StalledCount),
		BitrateSumKbps: audience.MeanBitrateKbps * float64(audience.ViewerCount-audience.StalledCount),
		DollarsPerHour: audience.DollarsPerHour, MovesPerSecond: movesPerSecond, RefusedPerSecond: audience.RefusedPerSecond,
	}
}

func (f *Figures) listValues() [figureCount]float64 {
	return [...]float64{f.Viewers, f.StalledViewers, f.BitrateSumKbps, f.DollarsPerHour, f.MovesPerSecond, f.RefusedPerSecond}
}

// readFigures returns those of the group index in a list of a frame. A group that did not exist yet had no viewers.
func readFigures(values []float32, index int) Figures {
	if len(values) < (index+1)*figureCount {
		return Figures{}
	}
	v := values[index*figureCount:]
	return Figures{float64(v[0]), float64(v[1]), float64(v[2]), float64(v[3]), float64(v[4]), float64(v[5])}
}

// countReportingViewers returns the number of viewers that BitrateSumKbps and DollarsPerHour cover.
func (f *Figures) countReportingViewers() float64 {
	if f.BitrateSumKbps == 0 {
		return 0
	}
	return f.Viewers - f.StalledViewers
}

// add gives the viewers of a side without any bitrate the means of the other.
func (f *Figures) add(other Figures) {
	reportingCount := f.countReportingViewers() + other.countReportingViewers()
	f.Viewers += other.Viewers
	f.StalledViewers += other.StalledViewers
	scale := numeric.DivideOrZero(f.Viewers-f.StalledViewers, reportingCount)
	f.BitrateSumKbps = (f.BitrateSumKbps + other.BitrateSumKbps) * scale
	f.DollarsPerHour = (f.DollarsPerHour + other.DollarsPerHour) * scale
	f.MovesPerSecond += other.MovesPerSecond
	f.RefusedPerSecond += other.RefusedPerSecond
}

// IsKnown reports whether an edge of the group reported during the frame.
func (f *Figures) IsKnown() bool { return !math.IsNaN(f.Viewers) }

// Series selects one group of viewers in a frame.
type Series func(*message.TimelineFrame) Figures

// Scope is a way to group viewers.
type Scope string

// The scopes.
const (
	ScopeService  Scope = "service"
	ScopeRegion   Scope = "region"
	ScopePop      Scope = "pop"
	ScopeProvider Scope = "provider"
	ScopeISP      Scope = "isp"
)

// FindSeries returns the sum of the groups of scope that have one of names, or nil if there is none. ScopeService
// ignores names.
func FindSeries(deployment *config.Deployment, scope Scope, names ...string) Series {
	switch scope {
	case ScopeRegion:
		return sumGroups((*message.TimelineFrame).GetRegions, deployment.Regions, names, func(region config.Region) string { return region.Name })
	case ScopePop:
		return sumGroups((*message.TimelineFrame).GetPops, deployment.Pops, names, func(pop config.Pop) string { return pop.Name })
	case ScopeProvider:
		return sumGroups((*message.TimelineFrame).GetPops, deployment.Pops, names, func(pop config.Pop) string { return pop.Provider })
	case ScopeISP:
		return sumGroups((*message.TimelineFrame).GetIsps, deployment.ISPs, names, func(isp string) string { return isp })
	default:
		return func(frame *message.TimelineFrame) Figures { return readFigures(frame.Service, 0) }
	}
}

func sumGroups[T any](getValues func(*message.TimelineFrame) []float32, groups []T, names []string, getName func(T) string) Series {
	var indices []int
	for index, group := range groups {
		if slices.Contains(names, getName(group)) {
			indices = append(indices, index)
		}
	}
	if len(indices) == 0 {
		return nil
	}
	return func(frame *message.TimelineFrame) (sum Figures) {
		for _, index := range indices {
			sum.add(readFigures(getValues(frame), index))
		}
		return sum
	}
}

// ListSamples returns one sample of series for each frame, dated at the frame's middle.
func (f Frames) ListSamples(series Series) []status.Sample {
	samples := make([]status.Sample, len(f))
	for index, frame := range f {
		sample := &samples[index]
		sample.TimeMs = frame.StartMs + int64(Interval/2)
		sample.IsPartial = frame.IsPartial
		sample.SpentDollars = omitUnknown(float64(frame.SpentDollars))
		if figures := series(frame); figures.IsKnown() {
			sample.ViewerCount = new(int64(math.Round(figures.Viewers)))
			sample.StallRatio = new(float32(numeric.DivideOrZero(figures.StalledViewers, figures.Viewers)))
			if figures.BitrateSumKbps > 0 {
				sample.MeanBitrateKbps = new(float32(numeric.DivideOrZero(figures.BitrateSumKbps, figures.Viewers-figures.StalledViewers)))
			}
			sample.MovesPerSecond = omitUnknown(figures.MovesPerSecond)
		}
	}
	return samples
}
