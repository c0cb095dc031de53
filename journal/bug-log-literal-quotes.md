# A viewer's quotation marks shifted the columns of an unquoted log (partly open)

A model-run review of the log parser suspected it, and the seeded test of the columns showed it. With a quotation mark in the user agent and one in the
referer, 5 bytes counted as 2 GB. With a single mark, the row of a log with unnamed columns was invalid, so its bytes were not counted.

**Cause.** A row with more separators than named columns was always read as quoted.

**Fix.** In a tab-separated log, no quotation mark encloses a tab. Any other row is read with literal marks if its quoted reading is malformed or has a
number for the URL. That reading is refused if the row has a second one.

**Open.** A server that neither quotes nor escapes commas writes `T,",/s/a,5,",/s/b,9,-` for 5 bytes, and one that quotes writes the same row for 9 bytes. No
parser can be right for both. Refusing such rows, or taking the fewer bytes, would let a viewer hide its bytes in every correct CSV log.

**Cost.** A tab inside a quoted column now makes its row invalid, if it precedes the last field that steer reads. Speed was not measured.

**Tests.** `TestViewerTextNeverShiftsColumns`, `TestRowsAreReadOrRefusedWithTheCause`; `TestViewerQuotesShiftNoColumnOfALogThatEscapesNoComma` is an expected failure.
