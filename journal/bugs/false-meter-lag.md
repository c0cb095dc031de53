# A gap in the reports was taken for a meter lag

**Found by** an independent model-run test of the budget. A gap of 20 s before a window boundary gave bills of 109 to 134% of the cap.

**Cause.** The lag detector fitted missing reports as zero use. The false lag then booked the new window's first bytes in the old one, and their money was spent
again.

**Fix.** A meter may show anything between the reported use and the charges, unreachable edges included. A lag can still be false, so a window counts the higher of
its spend with and without it (`disputed_micros`), and `steer spend` keeps the stated times.

**Failed attempts.** Counting the bytes in both windows would cost a lag's length of every window, and was rejected on paper. `steer spend` first kept following the
lag; the fuzzer then showed true meters being shifted, by paused players that count as use.

**Cost.** For a meter that really hides a lag, `steer spend` is shifted by that lag. One new field in `WindowSpend`.

**Test.** `TestGapInReportsIsNoMeterLag`, and the planted bug "gap in the reports is a meter lag".
