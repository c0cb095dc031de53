# nginx kept asking an edge that could not reach the packager

**Found by** a model-run test of the fix that made one failing playlist answer 500 instead of 502.

**Symptom.** One of two edges had its connections to the packager refused. 6 of 15 reloads went to the standby, or without one to the packager, where they had no ceiling.

**Cause.** nginx tries the next edge after a 502, but not after a 500, which that fix returned for every failed read.

**Fix.** A failure to connect concerns all playlists, so it answers 502 again.

**Not covered.** A path that drops packets after the connection is open still answers 500.

**Test.** `TestUnreachablePackagerMakesTheCDNAskAnotherServer`.
