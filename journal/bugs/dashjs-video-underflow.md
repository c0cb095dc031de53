# dash.js never played video again after a minute of throttling

Found by a model-run repetition of the demo's test with both origins throttled.

**Symptom.** With the module, dash.js requested only audio after the origins had recovered. Without it, dash.js played on.

**Cause.** While late video keeps arriving, Chromium's clock follows the audio. dash.js requested video ever further behind, and none once that had left the live window.

**Fix.** If the element plays 4 s beyond its buffer, the adapter seeks to the present position. After the recovery, dash.js then had video again in 5 s.

**Cost.** The audio stalls together with the video.

**Test.** `TestDashJsSeeksAfterPlaybackHasRunAheadOfItsVideo`.
