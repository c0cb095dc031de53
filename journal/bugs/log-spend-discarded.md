# The checks of telemetry discarded a log's spend

**Found by** independent model-run tests of the connectors. A line counted nothing if its PoP was outside the session's region, its host had the default port, or `base_url` had changed.
The same held for an unverifiable token and a channel of newer settings.

**Cause.** One function validated the session and then counted the bytes.

**Fix.** The bytes count first, for any PoP of the sender. Hosts are normalized, and the settings keep the last 1,024 replaced base URLs. An unknown host with a valid token counts for a PoP of the
sender's provider. An unknown PoP with a token of newer settings gets 503.

A line without any token is still not counted: a host may also serve other content, whose bytes would use up the cap.

**Failed attempt.** Keeping former hosts in the edge's memory lost them at its restart.

**Cost.** The settings have one more field. A request with a made-up token now counts, as it does on the provider's bill.

**Test.** `TestServedBytesCountWhateverTheSessionAndHost`, `TestFormerHostCountsAtAnEdgeThatNeverHadIt`, `TestLogOfAPopOfNewerSettingsIsDeferred`.
