# dash.js stalled in its first second

**Found by** CI, once, and by a model-run repetition of `TestModuleFollowsTheCeilingOnVariedPages`, in one run of eight on busy cores: dash.js waited 414 and 201 ms for data.

**Cause.** dash.js starts at its live delay, which can be anywhere in a segment, and the demo's page let the video element play as soon as it had data. Eight players began with 0.1 to 1.9 s of buffer.
In the failed run ten pages started together, and the second segment took 749 ms in the browser and 41 ms in nginx. The failed steering request and the module had no part in it.

**Fix.** The demo's page, which the tests share, makes dash.js wait for 2 s of buffer, except in a low-latency stream. That delays its start by one download. No assertion changed.

**Test.** That test. In a trial that delayed the second segment of eight players by 750 ms, some stalled in each of 6 runs before the fix, and none in 3 runs after it.

**Wrong guess.** `initialBufferLevel` alone changed nothing, because the element's `autoplay` overrides it.
