// Package require has the assertions that the tests of several packages share. Only tests import it.
package require

import "testing"

// NoError ends the test with err, unless err is nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ExpectedFailure marks one assertion of a test as failing because of the known issue issueName, a string literal that
// the README lists under "Known issues". violation is the result of that assertion. The test fails if violation is nil,
// so that a fix must remove both the mark and the entry. Every other assertion of the test applies as usual.
func ExpectedFailure(t testing.TB, issueName string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("known issue %q did not show: assert the correct behavior, and delete its entry in README.md", issueName)
		return
	}
	t.Logf("expected failure, known issue %q: %v", issueName, violation)
}
