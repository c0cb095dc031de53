# The gate took `stream_4000` for `stream_400`

An independent model-run test of the connectors found it, with ffmpeg's default segment names. A session limited to 400 kbit/s got the segments of 4,000 kbit/s.

**Cause.** `stream_400*.ts` also matches the other rendition's files, and the gate took the first match.

**Fix.** The pattern with more literal digits has precedence. That is exact if the added digits start with 0, as no unpadded number does. `steer manifest` refuses
the other cases, such as `stream_1` with `stream_11`, in which one name can belong to both.

**Cost.** None for a request; the patterns are sorted when a map is read.

**Tests.** `TestPatternWithMoreDigitsHasPrecedence`, `TestRenditionWhoseNameExtendsAnotherIsRefusedIfTheirFilesAreAmbiguous`.
