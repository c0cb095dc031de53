// Package signing follows docs/signing.md with real programs: the output of steer cdn-config in nginx, Varnish and Node.js, and
// players in Chromium on a running cluster. The tests need the build tag browser, and what .ci/browser installs.
package signing
