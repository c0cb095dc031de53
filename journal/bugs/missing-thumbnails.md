# Missing thumbnails marked a PoP as failing

An independent model-run test of the connectors found it with log lines that had status 404 and `ot=o`.

**Cause.** That object type counted as video.

**Fix.** A response of that type counts for nothing.

**Tried.** Ignoring the type altogether lost the values on steering requests, which have it too.

**Cost.** None.

**Tests.** `TestMissingThumbnailIsNoErrorOfItsPop`.
