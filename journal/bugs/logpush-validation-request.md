# Logpush's validation request got 400

A model-run test of the connectors suspected it. The body `{"content":"tests"}` is that which several public receivers of Cloudflare's Logpush expect; nothing was run against Cloudflare.

**Cause and fix.** As for [DataStream](log-validation-request.md): the line is skipped.

**Second fix.** Other public receivers expect `{"content":"test","filename":"test.txt"}`, which still got 400. And any unreadable line with one of the two members was skipped, whatever its
bytes. A list now has the three whole messages.

**Rejected.** A rule without a list, such as "a line with no digit is no record", answers 200 to bodies that nobody can read. These messages are part of their senders' protocols, as Firehose's envelope is.

**Test.** `TestValidationRequestOfLogpushSucceeds`.
