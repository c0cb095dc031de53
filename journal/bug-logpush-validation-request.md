# Logpush's validation request got 400

A model-run test of the connectors suspected it. The body `{"content":"tests"}` is that which several public receivers of Cloudflare's Logpush expect; nothing was run against Cloudflare.

**Cause and fix.** As for [DataStream](bug-log-validation-request.md): the line is skipped.

**Test.** `TestValidationRequestOfLogpushSucceeds`.
