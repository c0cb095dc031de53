package hls

import "time"

// Splice replaces each segment of playlist that Extend listed under a lower ceiling with that ceiling's segment. It
// returns nil if playlist applies unchanged, as it does if nothing says which segments of the renditions are the same.
func (l *Listing) Splice(playlist *MediaPlaylist, sources Sources, now time.Time) *Spliced {
	rungs, switches := make([]Rung, len(playlist.Segments)), l.Switches
	for index := range rungs {
		for len(switches) > 1 && switches[1].FirstSequence <= playlist.FirstSequence+int64(index) {
			switches = switches[1:]
		}
		rungs[index] = Rung(sources.FindRung(switches[0].CeilingKbps))
	}
	return l.spliceSegments(playlist, rungs, sources, now)
}

// SpliceRungs is Extend and Splice for a caller that knows each segment's result of sources.FindRung, so l keeps no ceiling. It takes
// ownership of rungs.
func (l *Listing) SpliceRungs(playlist *MediaPlaylist, rungs []Rung, sources Sources, now time.Time) *Spliced {
	l.slideWindow(playlist)
	l.NextSequence = playlist.GetEndSequence()
	return l.spliceSegments(playlist, rungs, sources, now)
}

// spliceSegments replaces each of rungs by the rung from which the segment comes.
func (l *Listing) spliceSegments(playlist *MediaPlaylist, rungs []Rung, sources Sources, now time.Time) *Spliced {
	renditions := make([]*lowerRendition, len(sources.Paths))
	defer l.storeListedEnds(renditions)
	var spliced *Spliced
	for index, ceilingRung := range rungs {
		rungs[index] = keptRung
		if int(ceilingRung) >= len(renditions) || sources.IsExempt != nil && sources.IsExempt(playlist.Segments[index]) {
			continue
		}
		if spliced == nil {
			spliced = &Spliced{playlist: *playlist, lowers: make([]*MediaPlaylist, len(renditions)), sourceRungs: rungs}
		}
		sequence, sourceRung := playlist.FirstSequence+int64(index), keptRung
		for attempt := Rung(0); int(attempt) < len(renditions) && sourceRung == keptRung; attempt++ {
			// The order of preference is from ceilingRung down, and then up.
			rung := attempt
			if attempt <= ceilingRung {
				rung = ceilingRung - attempt
			}
			if renditions[rung] == nil && !l.addRendition(renditions, sources, int(rung), playlist, now) {
				return nil
			}
			if !l.skipSegment(renditions[rung], sequence) {
				sourceRung = rung
			}
		}
		if sourceRung == keptRung {
			continue
		}
		lower := renditions[sourceRung].playlist
		if sequence >= lower.GetEndSequence() {
			// The packager has yet to publish the lower rendition's segment.
			spliced.playlist.Truncate(index)
			break
		}
		if sequence >= lower.FirstSequence {
			rungs[index] = sourceRung
		}
	}
	for rung, lower := range renditions {
		if lower != nil && lower.playlist != nil {
			spliced.lowers[rung] = lower.playlist
			spliced.advanceWindow(lower.playlist)
		}
	}
	return spliced
}

// addRendition sets renditions[rung], unless that has never been aligned with requested. Another request may use l during sources.Read, so
// l is up to date before that, and renditions are after it.
func (l *Listing) addRendition(renditions []*lowerRendition, sources Sources, rung int, requested *MediaPlaylist, now time.Time) bool {
	l.storeListedEnds(renditions)
	renditions[rung] = l.readLowerRendition(sources, rung, requested, now)
	for _, lower := range renditions {
		if lower != nil {
			lower.listedEnd, lower.hasGapRange = l.EndSequenceByPath[lower.path], false
		}
	}
	return renditions[rung] != nil
}

func (l *Listing) storeListedEnds(renditions []*lowerRendition) {
	for _, lower := range renditions {
		if lower == nil || lower.listedEnd == l.EndSequenceByPath[lower.path] {
			continue
		}
		if l.EndSequenceByPath == nil {
			l.EndSequenceByPath = map[string]int64{}
		}
		l.EndSequenceByPath[lower.path] = lower.listedEnd
	}
}
