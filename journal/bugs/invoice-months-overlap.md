# A change of billing_day put days on two invoices, or on none

**Found by** a model-run test of the operator's tools. After a change from 28 to 1 on 10 January, the invoices of December and January both had the same $1.

**Cause.** Both bounds of a month came from one contract, and its neighbor could have another.

**Fix.** Each bound comes from the `billing_day` at the start of its calendar month. Using the newest one instead would change an invoice that has already been read.

**Cost.** A change reaches the invoices up to a month later than the steering.

**Test.** The seeded `TestEachDayIsOnOneInvoiceWhateverChangesTheBillingDay`.
