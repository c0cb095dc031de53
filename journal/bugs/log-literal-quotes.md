# A viewer's quotation marks shifted the columns of an unquoted log

A model-run review of the log parser suspected it, and the seeded test of the columns showed it. With a quotation mark in the user agent and one in the
referer, 5 bytes counted as 2 GB. With a single mark, the row of a log with unnamed columns was invalid, so its bytes were not counted.

**Cause.** A row with more separators than named columns was always read as quoted.

**Fix.** In a tab-separated log, no quotation mark encloses a tab. Any other row is read with literal marks if its quoted reading is malformed or has a
number for the URL. That reading is refused if the row has a second one.

**Second fix.** A server that neither quotes nor escapes commas writes `T,",/s/a,5,",/s/b,9,-` for 5 bytes, and one that quotes writes the same row for 9 bytes. No
parser can be right for both, and refusing all such rows would let a viewer hide its bytes in every correct CSV log. So the format states which server it has, with `escapes_quotes`. Without that,
a row is invalid if any division of its separators among the viewer's columns gives another time, status or size.

**Cost.** A tab inside a quoted column now makes its row invalid, if it precedes the last field that steer reads. Until a correct CSV format has the key, a viewer can make its own rows invalid,
and so does an unused integer just before the status or the bytes. Speed was not measured.

**Tests.** `TestViewerTextNeverShiftsColumns`, whose escaping servers now have the key, `TestRowsAreReadOrRefusedWithTheCause`, `TestViewerQuotesShiftNoColumnOfALogThatEscapesNothing`,
`TestOrdinaryQuotedRowsNeedNoDeclarationOfEscapes`.
