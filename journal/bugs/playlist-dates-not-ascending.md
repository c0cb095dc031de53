# The gate renumbered segments around an insert with earlier dates

An independent model-run test of the connectors found it. With a replay between discontinuities, 4 of 15 reloads listed a segment under another's number, although all
renditions had equal numbers and dates. It came with [the alignment by date](playlist-sequence-offset.md).

**Cause.** The alignment searched the start times as if they were sorted, took the next start for a segment's end, and trusted its first match.

**Fix.** Each segment has its own start and end. The offset is the one under which most segments match, and the smallest in a tie.

**Cost.** A sort and a search for each segment of a rewritten playlist; not timed.

**Test.** `TestPlaylistKeepsItsNumbersAroundAnInsertWithEarlierDates`.
