# `steer check-provider` called a correct premium gate wrong, and missed variants without a ceiling

**Found by** a model-run test of the clients, with the shipped `pop.conf` at four times the standard price.

**Symptom.** "rewrite wrong: the manifest gets status 504; the CDN must remove /s/TOKEN".

**Cause.** The check's session starts on a standard PoP. A costlier gate holds it until an edge pays, which needs fresh telemetry, and the check blamed the rewrite for every status but 401 and 403.
It likewise blamed the CDN if `steering.mode` gave its session no group. It read only the first variant.

**Fix.** The gate's refusals and a 5xx have their own causes. What the session cannot reach is "not checked", and for a premium gate the result names the `steer pin` under which it is checked. The check reads every variant's playlist.

**Test.** `TestPlaybackVerdictNamesItsCause`.

**Cost.** One request for each further variant. An idle premium gate is checked only under a pin.
