# The module said nothing if it did not control the player

A model-run review of the module found it. A page that called the adapter after the load played unsteered, with a session that was charged as a module's.

**Cause.** The module knew only the requests that reached it.

**Fix.** The adapters check each segment with a playback token: it must have passed the module, which must have read its session's manifest. Otherwise the page gets one error, through
`onError` or as an uncaught one. Playback goes on.

**Cost.** One more regular expression for each segment; not measured.

**Test.** `TestModuleReportsThatItWasAddedTooLate`. Native playback in Shaka Player was not run.
