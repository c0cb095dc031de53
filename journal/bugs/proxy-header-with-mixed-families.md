# An IPv6 viewer's connection through nginx was closed

Found by a model-run test of packagers, CDNs and platforms.

**Symptom.** Behind a cloud balancer, nginx writes `PROXY TCP6` with an IPv4 destination, and the edge closed each such connection.

**Cause.** The parser's default follows the specification strictly.

**Fix.** Its option for this form is set. The edge uses only the source. **Cost:** none.

**Test.** `TestProxyHeaderNamesTheClient`.
