# The documented player URL had two slashes

An independent model-run test of the connectors found it. The manual gave `BASE_URL/s/TOKEN/…`, and its example of `base_url` ends with a slash. The gate answers that URL with 404.

**Fix.** The manual says to remove the slash.

**Rejected.** Accepting the path in the gate. The manifest's pathways have one slash, so the module would not find its first PoP among them. Changing the reply would break the backends that append `s/`.

**Test.** None: only the manual has changed.
