package topology

import "math"

// The bitrate grid is the fixed logarithmic scale of prices, bids and demand curves. It depends on no channel's ladder,
// so the size of a curve does not grow with the number of channels.
const (
	// GridSize is the number of grid points, which cover 100 to 51,200 kbit/s.
	GridSize            = 28
	gridMinKbps         = 100
	gridPointsPerOctave = 3
)

// GridCurve holds one value for each point of the bitrate grid.
type GridCurve [GridSize]float64

var gridKbps = func() (curve GridCurve) {
	for index := range curve {
		curve[index] = ConvertGridPositionToKbps(float64(index))
	}
	return curve
}()

// GetGridKbps returns the bitrate of the grid point at index.
func GetGridKbps(index int) float64 { return gridKbps[index] }

// ConvertGridPositionToKbps returns the bitrate at a fractional grid index.
func ConvertGridPositionToKbps(position float64) float64 {
	return gridMinKbps * math.Exp2(position/gridPointsPerOctave)
}

// ConvertKbpsToGridPosition returns the fractional grid index of kbps, which may be beyond the grid's end.
func ConvertKbpsToGridPosition(kbps float64) float64 {
	return gridPointsPerOctave * math.Log2(max(kbps, gridMinKbps)/gridMinKbps)
}

// FindGridPosition returns the fractional grid index of kbps, clamped to the grid.
func FindGridPosition(kbps float64) float64 { return min(ConvertKbpsToGridPosition(kbps), GridSize-1) }

// SplitOnGrid returns the grid point below kbps, and the share of a unit weight that the next point must get so that
// the weighted mean of the two points is kbps. It clamps kbps to the grid.
func SplitOnGrid(kbps float64) (lowerIndex int, upperShare float64) {
	lowerIndex = min(int(FindGridPosition(kbps)), GridSize-2)
	upperShare = (kbps - gridKbps[lowerIndex]) / (gridKbps[lowerIndex+1] - gridKbps[lowerIndex])
	return lowerIndex, min(max(upperShare, 0), 1)
}

// Interpolate returns the value of c at a fractional grid index. The curve is constant beyond both ends.
func (c *GridCurve) Interpolate(position float64) float64 {
	if position <= 0 {
		return c[0]
	}
	index := int(position)
	if index >= GridSize-1 {
		return c[GridSize-1]
	}
	return c[index] + (position-float64(index))*(c[index+1]-c[index])
}
