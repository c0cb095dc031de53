package hls

import (
	"math"
	"slices"
	"strings"
	"time"
)

// minStopTimeout is the time by which a packager's renditions of one segment may be apart.
const minStopTimeout = 2 * time.Second

// Listing records the ceiling under which the segments of one playlist were first listed to one audience, such as a session.
// A listed segment keeps its URL, because hls.js stops if it changes. The zero value has listed nothing. It does no input
// or output, reads no clock, and can be stored as JSON.
type Listing struct {
	// Switches are in ascending order. The first also applies to all earlier segments.
	Switches []ceilingSwitch
	// NextSequence is the media sequence number of the first segment that no playlist has listed.
	NextSequence int64
	// Sources is keyed by the path of each lower playlist that has been aligned with the requested one.
	Sources map[string]playlistSource `json:",omitempty"`
	// Lags is keyed by the path of each playlist that was unreadable or behind the requested one when it was last read.
	Lags map[string]playlistLag `json:",omitempty"`
	Gaps []playlistGap          `json:",omitempty"`
	// EndSequenceByPath has the sequence number after the last segment that was listed from each lower playlist.
	EndSequenceByPath map[string]int64 `json:",omitempty"`
}

// playlistSource has the first alignment of a lower playlist. Another would change the URLs of listed segments.
type playlistSource struct {
	Alignment
	// FirstSequence and EndSequence are the highest that the playlist has had, in its own numbering.
	FirstSequence, EndSequence int64
	// IsRenumbered means that its encoder has since restarted the numbering.
	IsRenumbered bool
	// HasEndedEarly means that the last read lacked most of the segments.
	HasEndedEarly bool
	// FirstURI is that of the first segment of the last read that had one.
	FirstURI string
}

// playlistLag has the time since which a playlist has ended at EndSequence, in its own numbering.
type playlistLag struct {
	EndSequence int64
	Since       time.Time
}

// playlistGap is a range of segments that were listed from another rendition, because the playlist at Path lacked them.
type playlistGap struct {
	Path                       string
	FirstSequence, EndSequence int64
}

// lowerRendition is a rendition below the requested one.
type lowerRendition struct {
	path string
	// playlist has the requested playlist's numbering, or is nil if it is unusable.
	playlist *MediaPlaylist
	// hasStopped means that the listing no longer waits for the segments that playlist lacks.
	hasStopped bool
	// isOutdated means that playlist is an earlier version, which supplies only the segments that were listed from it.
	isOutdated bool
	// listedEnd replaces the entry of Listing.EndSequenceByPath during a splice.
	listedEnd int64
	// If hasGapRange is set, isInGap applies to the splice's remaining segments before gapRangeEnd.
	hasGapRange, isInGap bool
	gapRangeEnd          int64
}

type ceilingSwitch struct{ FirstSequence, CeilingKbps int64 }

// Extend lists the new segments of playlist under ceilingKbps, and those among its last advisedCount under advisedKbps.
func (l *Listing) Extend(playlist *MediaPlaylist, ceilingKbps, advisedKbps, advisedCount int64) {
	l.slideWindow(playlist)
	end := playlist.GetEndSequence()
	if advisedCount < int64(len(playlist.Segments)) {
		l.listUntil(end-advisedCount, ceilingKbps)
	}
	l.listUntil(end, advisedKbps)
}

// slideWindow forgets what applies only to segments long before those of playlist.
func (l *Listing) slideWindow(playlist *MediaPlaylist) {
	windowLength := int64(len(playlist.Segments))
	if playlist.GetEndSequence()+windowLength < l.NextSequence {
		// The packager has restarted its numbering.
		*l = Listing{}
	}
	for len(l.Switches) > 1 && l.Switches[1].FirstSequence < playlist.FirstSequence-windowLength {
		l.Switches = l.Switches[1:]
	}
	l.Gaps = slices.DeleteFunc(l.Gaps, func(gap playlistGap) bool { return gap.EndSequence < playlist.FirstSequence-windowLength })
}

func (l *Listing) listUntil(endSequence, ceilingKbps int64) {
	if len(l.Switches) == 0 || endSequence > l.NextSequence && l.Switches[len(l.Switches)-1].CeilingKbps != ceilingKbps {
		l.Switches = append(l.Switches, ceilingSwitch{FirstSequence: l.NextSequence, CeilingKbps: ceilingKbps})
	}
	l.NextSequence = max(l.NextSequence, endSequence)
}

// Sources are the renditions below the requested one.
type Sources struct {
	// Paths has their playlists, lowest first.
	Paths []string
	// FindRung returns the index in Paths of the rendition of a ceiling, or a higher number if that permits the requested one.
	FindRung func(ceilingKbps int64) int
	// IsExempt reports whether a segment needs no replacement. It may be nil.
	IsExempt func(Segment) bool
	// Read returns the normalized playlist at path, which Splice modifies except for the elements of its Segments. If that is unreadable, it
	// returns the last readable version with isOutdated, or nil.
	Read func(path string) (playlist *MediaPlaylist, isOutdated bool)
}

// readLowerRendition reads the playlist of rung. That has stopped if it is unreadable, has ended, has lost its alignment, or
// lags requested without a new segment in its window. The result is nil if the playlist has never been aligned with requested.
func (l *Listing) readLowerRendition(sources Sources, rung int, requested *MediaPlaylist, now time.Time) *lowerRendition {
	lower := &lowerRendition{path: sources.Paths[rung], hasStopped: true}
	lower.playlist, lower.isOutdated = sources.Read(lower.path)
	if lower.playlist == nil || lower.isOutdated && l.EndSequenceByPath[lower.path] <= requested.FirstSequence {
		lower.playlist = nil
		return lower
	}
	isAligned := l.AlignPlaylist(lower.playlist, requested)
	if _, wasAligned := l.Sources[lower.path]; !wasAligned {
		return nil
	}
	lower.hasStopped = lower.isOutdated || lower.playlist.HasEnded() || !isAligned
	endSequence := lower.playlist.GetEndSequence()
	if endSequence <= requested.FirstSequence {
		endSequence = -1
	}
	// RFC 8216 requires a new segment within 1.5 target durations.
	stopTimeout := max(minStopTimeout, time.Duration(1.5*FindTargetSeconds(strings.Join(requested.Header, "\n"))*float64(time.Second)))
	if endSequence >= requested.GetEndSequence() {
		delete(l.Lags, lower.path)
	} else if l.recordLag(lower.path, endSequence, now) >= stopTimeout {
		lower.hasStopped = true
	}
	return lower
}

// recordLag returns the time for which the playlist at path has not advanced. endSequence is negative if it has left the window.
func (l *Listing) recordLag(path string, endSequence int64, now time.Time) time.Duration {
	if l.Lags == nil {
		l.Lags = map[string]playlistLag{}
	}
	if lag, found := l.Lags[path]; !found || endSequence >= 0 && endSequence != lag.EndSequence {
		l.Lags[path] = playlistLag{EndSequence: endSequence, Since: now}
	}
	return now.Sub(l.Lags[path].Since)
}

// skipSegment reports whether the segment at sequence must come from another rendition than lower. If so, it does in every
// later playlist, even after the encoder of lower has resumed. A segment that was listed from lower is skipped only if no
// version of that playlist is left.
func (l *Listing) skipSegment(lower *lowerRendition, sequence int64) bool {
	if !lower.hasGapRange || sequence >= lower.gapRangeEnd {
		l.findGapRange(lower, sequence)
	}
	switch playlist := lower.playlist; {
	case lower.isInGap:
		return true
	case sequence < lower.listedEnd:
		return playlist == nil || playlist.hasGapAt(sequence)
	case playlist == nil || lower.isOutdated || playlist.hasGapAt(sequence):
	case sequence < playlist.GetEndSequence():
		lower.listedEnd = sequence + 1
		return false
	case !lower.hasStopped:
		return false
	}
	if index := slices.IndexFunc(l.Gaps, func(gap playlistGap) bool { return gap.Path == lower.path && gap.EndSequence == sequence }); index >= 0 {
		l.Gaps[index].EndSequence++
	} else {
		l.Gaps = append(l.Gaps, playlistGap{Path: lower.path, FirstSequence: sequence, EndSequence: sequence + 1})
	}
	return true
}

// findGapRange finds the range of segments from sequence on that are all in a gap of lower, or all in none.
func (l *Listing) findGapRange(lower *lowerRendition, sequence int64) {
	lower.hasGapRange, lower.isInGap, lower.gapRangeEnd = true, false, math.MaxInt64
	for _, gap := range l.Gaps {
		switch {
		case gap.EndSequence <= sequence || gap.Path != lower.path:
		case gap.FirstSequence <= sequence:
			lower.isInGap, lower.gapRangeEnd = true, gap.EndSequence
			return
		default:
			lower.gapRangeEnd = min(lower.gapRangeEnd, gap.FirstSequence)
		}
	}
}

func (p *MediaPlaylist) hasGapAt(sequence int64) bool {
	return p.kinds&kindGap != 0 && sequence >= p.FirstSequence && sequence < p.GetEndSequence() && p.Segments[sequence-p.FirstSequence].IsGap()
}

// AlignPlaylist gives lower the numbering of requested, and reports whether its new segments can be used. After a restart of
// one encoder they cannot, since their timestamps may differ too. lower then keeps only the segments that were listed from it.
func (l *Listing) AlignPlaylist(lower, requested *MediaPlaylist) bool {
	source, found := l.Sources[lower.Path]
	if !found {
		if source.Alignment, found = lower.FindAlignment(requested); !found {
			return false
		}
	}
	// A playlist that is read while it is written also ends early. It keeps its first segment, and catches up at once.
	previousURI := source.FirstURI
	if len(lower.Segments) > 0 {
		source.FirstURI = strings.Clone(lower.Segments[0].URI)
	}
	hasNewStart := lower.FirstSequence < source.FirstSequence || lower.FirstSequence <= 1 && (source.HasEndedEarly || source.FirstURI != previousURI)
	endsEarly := len(lower.Segments) > 0 && lower.GetEndSequence()+int64(len(lower.Segments)) < source.EndSequence
	source.IsRenumbered = (source.IsRenumbered || hasNewStart && endsEarly) && lower.GetEndSequence()+source.Offset < requested.GetEndSequence()
	source.HasEndedEarly = endsEarly
	source.FirstSequence = max(source.FirstSequence, lower.FirstSequence)
	source.EndSequence = max(source.EndSequence, lower.GetEndSequence())
	if l.Sources == nil {
		l.Sources = map[string]playlistSource{}
	}
	l.Sources[lower.Path] = source
	lower.alignWith(requested, source.Offset)
	if !source.IsRenumbered && (!source.IsDated || !lower.HasOtherDates(requested)) {
		return true
	}
	listedEnd := l.EndSequenceByPath[lower.Path]
	if source.IsRenumbered || listedEnd <= lower.FirstSequence {
		*lower = *requested
		lower.FirstSequence = listedEnd
	}
	lower.Truncate(int(min(listedEnd, lower.GetEndSequence()) - lower.FirstSequence))
	return false
}
