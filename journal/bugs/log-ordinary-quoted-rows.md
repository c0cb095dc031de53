# Ordinary rows with quoted columns lost their spend

An independent model-run test of the connectors found it. A quoted first column with two addresses, `"-" "-"` in the nginx format, or a referrer after the last named column made rows invalid or
gave them a wrong PoP. a8c4d8d had read them.

**Cause.** The anchor of the Common Log Format missed a quotation mark at the line's start. The search for [a second reading](log-unnamed-columns.md) took any text for a time, and the
end of a request line for a URL.

**Fix.** A row that starts with a quotation mark is read as quoted. A second reading needs a valid time, and a URL other than `HTTP/1.1"`. That alone let the seeded test forge rows, which the spurious
readings had hidden: a row that is read with [literal marks](log-literal-quotes.md) must also have no second reading with quoted columns.

A second such test found that this refused tab-separated rows with quoted and unnamed last columns. A column whose last character closes its quotation mark in both escape styles now shifts no other.

**Cost.** Of that test's 378 layouts, 279 are read. The others have unnamed last columns, and a second reading.

**Tests.** `TestOrdinaryRowsWithQuotedColumnsAreRead`, `TestViewerTextNeverShiftsColumns`.
