# The Helm chart misread names

Found by a model-run test of packagers, CDNs and platforms.

**Symptom.** The country code `NO` silently became `"false"`. A provider with a space in its name gave a key that no Secret can have.

**Cause.** Helm reads YAML 1.1. The chart and `print-secret.sh` replaced only `/` and `%` in a key.

**Fix.** The chart refuses a boolean as a key, a name or an element of a list, since the original spelling is lost by then. A path with other characters is hashed into its key.

**Cost.** None: keys that were valid stay the same.

**Tests.** `TestChartRefusesANameThatHelmReadsAsABoolean`, `TestSecretHasEachKeyThatThePodsMount`.
