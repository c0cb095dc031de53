// Package require has the assertions that the tests of several packages share. Only tests import it.
package require

import (
	"regexp"
	"testing"
)

// NoError ends the test with err, unless err is nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// InRange fails the test unless value is between lowest and highest. It logs value beside the limits in either case, so that
// the log of a real-time test shows its margins.
func InRange[Number ~int | ~int64 | ~float64](t testing.TB, name string, value, lowest, highest Number) {
	t.Helper()
	if value >= lowest && value <= highest {
		t.Logf("%s is %v, within %v to %v", name, value, lowest, highest)
	} else {
		t.Errorf("%s is %v, expected %v to %v", name, value, lowest, highest)
	}
}

// ExpectedFailure marks one assertion of a test as failing because of the known issue issueName, a string literal that
// the README lists under "Known issues". violation is the result of that assertion, which must not depend on real time.
// The test fails if violation is nil, so that a fix must remove both the mark and the entry. It also fails unless the message
// matches the regular expression symptomPattern, so that the mark hides no other error.
func ExpectedFailure(t testing.TB, issueName, symptomPattern string, violation error) {
	t.Helper()
	switch {
	case violation == nil:
		t.Errorf("known issue %q did not show: assert the correct behavior, and delete its entry in README.md", issueName)
	case !regexp.MustCompile(symptomPattern).MatchString(violation.Error()):
		t.Errorf("%v; known issue %q explains only an error that matches %#q", violation, issueName, symptomPattern)
	default:
		t.Logf("expected failure, known issue %q: %v", issueName, violation)
	}
}
