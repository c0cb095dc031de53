# A viewer's text shifted the columns of a log

**Found by** an independent model-run test of the connectors. With spaces in the user name of an `Authorization` header, 200 bytes became 80 GB of spend.
Another one found that a row with an empty last column counted nothing.

**Cause.** The parser split at each separator, ignored surplus columns, knew no escaped quotation mark, and trimmed tabs from a line's ends.

**Fix.** A row with exactly the named number of separators is split at each. In the Common Log Format, the first `] "` anchors the time, since a user name cannot contain
it. Otherwise quoted columns are read with doubled or backslash-escaped marks, whichever fits. Surplus columns make the row invalid if an unquoted column can be their cause.
A row that starts with `{` or `#` stays a row.

**Failed attempts.** Requiring both escape styles to agree let a viewer make its own CSV lines invalid. The first anchor took a bracket in a later column for the time.

**Cost.** A custom format must name its trailing columns if an unquoted text column precedes its fields. Speed was not measured.

**Test.** `TestViewerTextNeverShiftsColumns`, `TestRowsAreReadOrRefusedWithTheCause`.
