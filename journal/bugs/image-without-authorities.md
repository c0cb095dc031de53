# The container image trusted no HTTPS server

Found by a model-run test of packagers, CDNs and platforms.

**Symptom.** With only the image's authorities, shared playlists got 502, and an HTTPS probe marked a healthy PoP as failing.

**Cause.** The image is `FROM scratch`.

**Fix.** It has the build image's `ca-certificates.crt`. No container engine was available, so the image has still not been built.

**Cost.** The authorities are as old as the image.

**Test.** `TestImageHasCertificateAuthorities` reads the Dockerfile.
