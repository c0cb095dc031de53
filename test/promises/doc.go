// Package promises checks the promises from the clients' side, on real processes under faults. Its players, PoPs and
// checks share no code with the simulator, its plant or internal/lab/checker. Its tests need the build tag extended.
//
// # Runs
//
// The package runs clusters of 13 real processes against its own players, PoPs and operator, and checks their record
// against each promise. Its clients take all that the documents permit. Each run also alters its record, and requires
// each check to fail on that.
//
// Its tests kill, pause, cut off and restart every role, with kept, empty and old disks, and restore the ledgers and
// controllers, mostly under a cap that binds. Their players use packed reports, or WebSockets and polls with all, some
// or no gates. The latter download variable-bitrate video with audio, pause, fail over unasked, and empty their token
// buckets as each window ends. The test takes the part of nginx before each gate, and counts bytes without sending
// them, except those of an arrival's first segment. go test -tags extended -list . ./test/promises lists the tests.
//
// This is a longer run, of under 10 minutes:
//
//	go test -tags extended -count 1 -v -timeout 20m ./test/promises -seed 7 -faults 5m -viewers 6000 -output /tmp/run
//
// -long adds three tests: a blackout with a restore under wrong clocks, held ceilings in three outages, and short
// sessions without gates. -run StoredRecord -record FILE -checks a,b judges a record again. -output keeps the nodes'
// logs and disks, and record.json, in a directory for each test. A seed fixes the random draws but not the processes'
// timing, so a failure may not repeat. The test prints recovery times, and fails on them only after 2 minutes without
// progress.
package promises
