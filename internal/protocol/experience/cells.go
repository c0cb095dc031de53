package experience

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// PartInterval is the time that one message.ExperiencePart covers. Parts start at its multiples.
	PartInterval = 10 * clock.Second
	// PartRepetition is how long an edge's statuses repeat a finished part, so that a lost status loses nothing.
	PartRepetition = 3 * clock.Second
	// NoProvider is the provider of a joiner that has no path.
	NoProvider = math.MaxUint8
	// MaxCellCount is the number of cells beyond which a further one has no ISP and no device class.
	MaxCellCount = 1 << 18
)

// Key identifies a group of viewers. Its order is that of cohort, channel, provider and arm.
type Key uint64

const (
	keyIsSteered Key = 1 << iota
	keyIsCoarse
)

// NewKey returns the key of a group. provider indexes Deployment.Providers, or is NoProvider.
func NewKey(cohort topology.CohortID, channel topology.ChannelID, provider int, isSteered bool) Key {
	key := Key(cohort)<<32 | Key(channel)<<16 | Key(provider)<<8
	if isSteered {
		key |= keyIsSteered
	}
	return key
}

// Cohort returns the group's cohort, of which only the region is valid if k.IsCoarse.
func (k Key) Cohort() topology.CohortID { return topology.CohortID(k >> 32) }

// Channel returns the group's channel.
func (k Key) Channel() topology.ChannelID { return topology.ChannelID(k >> 16) }

// Provider returns an index into Deployment.Providers, or NoProvider.
func (k Key) Provider() int { return int(uint8(k >> 8)) }

// IsSteered returns the group's arm.
func (k Key) IsSteered() bool { return k&keyIsSteered != 0 }

// IsCoarse reports whether the group has viewers of any ISP and device class.
func (k Key) IsCoarse() bool { return k&keyIsCoarse != 0 }

// Cell has the totals of one group.
type Cell struct {
	Key    Key
	Totals Totals
}

// Table sums cells by key. The zero value is empty.
type Table struct {
	// Cells are in the order of their creation.
	Cells   []Cell
	indices map[Key]int32
}

// FindOrCreate returns the totals of key. The pointer is valid until the next call.
func (t *Table) FindOrCreate(key Key) *Totals {
	index, exists := t.indices[key]
	if !exists {
		if len(t.Cells) >= MaxCellCount && !key.IsCoarse() {
			return t.FindOrCreate(NewKey(topology.NewCohortID(key.Cohort().Region(), 0, 0), key.Channel(), key.Provider(), key.IsSteered()) | keyIsCoarse)
		}
		if t.indices == nil {
			t.indices = map[Key]int32{}
		}
		index = int32(len(t.Cells))
		t.indices[key] = index
		t.Cells = append(t.Cells, Cell{Key: key})
	}
	return &t.Cells[index].Totals
}

// Reset empties t, and keeps its memory.
func (t *Table) Reset() {
	clear(t.indices)
	t.Cells = t.Cells[:0]
}

// SortCells orders cells by key.
func SortCells(cells []Cell) {
	slices.SortFunc(cells, func(a, b Cell) int { return cmp.Compare(a.Key, b.Key) })
}

// EncodeCells returns an encoded message.ExperienceCells. Three columns hold what is left to know after the others, which is
// nearly constant and so compresses well.
func EncodeCells(cells []Cell) []byte {
	encoded := &message.ExperienceCells{KeySteps: make([]int64, len(cells)), Values: make([]int64, len(cells)*totalCount)}
	var previous Key
	for index, cell := range cells {
		encoded.KeySteps[index], previous = int64(cell.Key-previous), cell.Key
		t := &cell.Totals
		t[StateSeconds] = t[ViewerSeconds] - t[StateSeconds]
		t[BitrateSeconds] = t[ViewerSeconds] - t[StalledSeconds] - t[BitrateSeconds]
		t[Cost] = numeric.DivideOrZero(t[Cost], t.SumKilobits())
		for column, value := range t {
			encoded.Values[column*len(cells)+index] = int64(math.Round(value))
		}
	}
	return message.Encode(encoded)
}

// DecodeCells is the inverse of EncodeCells, except that a cell's mean price is rounded.
func DecodeCells(data []byte) ([]Cell, error) {
	encoded := &message.ExperienceCells{}
	if err := proto.Unmarshal(data, encoded); err != nil {
		return nil, err
	}
	if len(encoded.Values) != len(encoded.KeySteps)*totalCount {
		return nil, errors.New("the number of values does not match the number of cells")
	}
	cells := make([]Cell, len(encoded.KeySteps))
	var key Key
	for index, step := range encoded.KeySteps {
		key += Key(step)
		cells[index].Key = key
		t := &cells[index].Totals
		for column := range t {
			t[column] = float64(encoded.Values[column*len(cells)+index])
		}
		t[StateSeconds] = t[ViewerSeconds] - t[StateSeconds]
		t[BitrateSeconds] = t[ViewerSeconds] - t[StalledSeconds] - t[BitrateSeconds]
		t[Cost] *= t.SumKilobits()
	}
	return cells, nil
}
