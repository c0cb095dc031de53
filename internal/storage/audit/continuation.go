package audit

import "iter"

// ReadAfter yields the entries that continue the history at position, as far as the log holds them intact.
func (l Log) ReadAfter(position Position) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		_, tail, _ := l.readBlocks(l.getTailPath(), 0) // A defect ends the continuation.
		for previous := (Position{Index: position.Index + 1}); position != previous; {
			previous = position
			_, blocks, _ := l.readValidPrefix(position.Index + 1)
			for _, current := range append(blocks, tail...) {
				entries := current.decodeAfter(position)
				for _, entry := range entries {
					if !yield(entry) {
						return
					}
				}
				if len(entries) > 0 {
					position = current.getEnd()
				}
			}
		}
	}
}

// decodeAfter returns the entries of b after position, or nil unless they lead from position to the end of b.
func (b block) decodeAfter(position Position) []Entry {
	if position.Index+1 < b.FirstIndex || position.Index >= b.getEnd().Index {
		return nil
	}
	entries, err := b.decodeEntries()
	if err != nil {
		return nil
	}
	entries = entries[position.Index+1-b.FirstIndex:]
	for _, entry := range entries {
		position = position.Extend(entry)
	}
	if position != b.getEnd() {
		return nil
	}
	return entries
}
