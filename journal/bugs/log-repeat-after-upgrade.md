# A log that is sent again after the upgrade from a8c4d8d counts twice

An independent model-run test of the connectors found it: 100 MB before the upgrade and the same body after it gave 200 MB.

**Cause.** a8c4d8d stored only the sum of a window's lines, so a repeat cannot be told from a new line.

**Fix.** The upgrade steps say to send no confirmed log again. Adding only what exceeds the old sum was rejected, because it would lose new lines, and so understate the bill.

**Cost.** A repeat overstates the spend of one window. There is no test.
