# A log with unnamed last columns counted no spend

An independent model-run test of the connectors found it. Rows with one more column than the format names, or a final tab, got 400. a8c4d8d had counted them.

**Cause.** Any unquoted column that a viewer might control made further columns an error, since they could be the result of a shift.

**Fix.** Such a row is refused only if it has a second reading: another offset at which a server could have written the columns after the viewer's last one.
A shifted row always has one, its true one. Brackets enclose a separator only in a time of the Common Log Format; the extended test showed that they could hide the bytes.

**Cost.** One more scan of a row with unnamed columns, not timed. A harmless row that looks shifted stays invalid, such as one that ends in `200,1000000,120,45`.

**Tests.** `TestViewerTextNeverShiftsColumns`, `TestRowsAreReadOrRefusedWithTheCause`.
