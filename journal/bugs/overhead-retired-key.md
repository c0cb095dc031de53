# No edge paid for manifests once a token's key was retired

A model-run review of the code found it. A long playlist would then have delayed the segments of a session that played on.

**Cause.** An edge accepted the session's signed state in place of its token only for a renewal, and a request for an overhead rate is none.

**Fix.** It accepts the state for both. That has no cost.

**Test.** `TestOverheadIsPaidAfterTheKeyOfATokenIsRetired`.
