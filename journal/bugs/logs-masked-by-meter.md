# One PoP's meter hid another's logs, and logs raised no alert

**Found by** an independent model-run test of the connectors. `steer spend` showed 3 of 5 GB, and logs of 160% of the cap raised no `cap_exceeded`.

**Cause.** Logs and meters were compared by provider, and the excess read only the meters.

**Fix.** Each declared PoP counts with the higher of its two totals, and the excess uses the same figure as `steer spend`.

**Cost.** `WindowSpend` has five numbers for each declared PoP while the window takes logs.

**Test.** `TestMeterOfOnePopHidesNoLogsOfAnother`, `TestLogsAboveTheCapAreAnExcess`.
