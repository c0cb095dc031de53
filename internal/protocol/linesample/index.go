package linesample

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
)

// lineIndex has the PoPs whose samples of one window hold each line. The zero value is empty.
type lineIndex struct {
	// A line is in single until a second PoP holds it, and then in shared.
	single map[uint64]holder
	shared map[uint64]*sharedLine
}

// holder is how a line has arrived under one PoP.
type holder struct {
	delivery, arrivalRank uint32
	pop                   topology.PopID
}

type sharedLine struct {
	Line
	holders []holder
}

// precedes reports whether a line counts for h rather than for other.
func (h holder) precedes(other holder) bool {
	return h.arrivalRank < other.arrivalRank || h.arrivalRank == other.arrivalRank && h.arrivalRank > 0 && h.pop < other.pop
}

func (x *lineIndex) findHolder(hash uint64, pop topology.PopID) (found holder, exists bool) {
	if found, exists = x.single[hash]; exists {
		return found, found.pop == pop
	}
	if line := x.shared[hash]; line != nil {
		if index := slices.IndexFunc(line.holders, func(h holder) bool { return h.pop == pop }); index >= 0 {
			return line.holders[index], true
		}
	}
	return holder{}, false
}

// isRepeat reports whether the line with hash, which pop holds, counts for another PoP.
func (x *lineIndex) isRepeat(hash uint64, pop topology.PopID) bool {
	line := x.shared[hash]
	if line == nil {
		return false
	}
	own, _ := x.findHolder(hash, pop)
	return slices.ContainsFunc(line.holders, func(h holder) bool { return h.precedes(own) })
}

// setHolder adds or replaces the holder of line with the PoP of added.
func (x *lineIndex) setHolder(line Line, added holder) {
	if x.single == nil {
		x.single, x.shared = map[uint64]holder{}, map[uint64]*sharedLine{}
	}
	if first, exists := x.single[line.Hash]; exists && first.pop != added.pop {
		delete(x.single, line.Hash)
		x.shared[line.Hash] = &sharedLine{line, []holder{first}}
	}
	if shared := x.shared[line.Hash]; shared != nil {
		shared.holders = append(shared.omitHolder(added.pop), added)
	} else {
		x.single[line.Hash] = added
	}
}

func (x *lineIndex) deleteHolder(hash uint64, pop topology.PopID) {
	delete(x.single, hash)
	if shared := x.shared[hash]; shared != nil {
		if shared.holders = shared.omitHolder(pop); len(shared.holders) == 0 {
			delete(x.shared, hash)
		}
	}
}

func (l *sharedLine) omitHolder(pop topology.PopID) []holder {
	return slices.DeleteFunc(l.holders, func(h holder) bool { return h.pop == pop })
}
