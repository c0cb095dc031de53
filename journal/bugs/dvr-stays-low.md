# A viewer who sought back stayed below its ceiling

An independent model-run test of the connectors found it. With the top ceiling, hls.js and Shaka Player got 700 kbit/s for the whole DVR window.

**Cause.** A session's first playlist is listed while it fills its buffer, and all its segments got the lower rendition for that.

**Fix.** Only those of the last 30 s do.

**Cost.** A player that starts further back fills its buffer more slowly. A window that was listed under a low ceiling [still keeps it](dvr-ceiling.md).

**Test.** `TestArrivalListsOnlyTheEndOfALongPlaylistBelowItsCeiling`.
