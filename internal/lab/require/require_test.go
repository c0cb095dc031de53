package require

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const projectRoot = "../../.."

// failureRecorder records a failure in place of the test that it wraps.
type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectedFailurePassesOnlyWithItsOwnSymptom(t *testing.T) {
	symptom := errors.New("the bill is 0.7 of the cap")
	for _, violation := range []error{symptom, nil, errors.New("the bill is 1.2 of the cap"), fs.ErrNotExist} {
		recorder := &failureRecorder{TB: t}
		ExpectedFailure(recorder, "example", `the bill is 0\.`, violation)
		if recorder.hasFailed == errors.Is(violation, symptom) {
			t.Errorf("violation = %v: hasFailed = %t", violation, recorder.hasFailed)
		}
	}
}

func TestInRangeFailsOutsideItsLimits(t *testing.T) {
	for value, isExpectedToFail := range map[float64]bool{0.9: true, 1: false, 2: false, 2.1: true, math.NaN(): true} {
		recorder := &failureRecorder{TB: t}
		InRange(recorder, "example", value, 1, 2)
		if recorder.hasFailed != isExpectedToFail {
			t.Errorf("value = %v: hasFailed = %t", value, recorder.hasFailed)
		}
	}
}

func TestKnownIssuesMatchTheExpectedFailures(t *testing.T) {
	readme, err := os.ReadFile(filepath.Join(projectRoot, "README.md"))
	NoError(t, err)
	_, section, hasSection := strings.Cut(string(readme), "\n## Known issues\n")
	if !hasSection {
		t.Fatal(`README.md has no section "Known issues"`)
	}
	section, _, _ = strings.Cut(section, "\n## ")
	listedNames := findNames(regexp.MustCompile("(?m)^- `([^`]+)`: "), section)
	markedNames := findNames(regexp.MustCompile(`require\.ExpectedFailure\(\w+, "([^"]+)"`), readTestSources(t))
	if !slices.Equal(listedNames, markedNames) {
		t.Errorf("README.md lists the known issues\n%q\nbut the tests mark\n%q", listedNames, markedNames)
	}
}

// findNames returns the distinct values of the first group of pattern in text, sorted.
func findNames(pattern *regexp.Regexp, text string) []string {
	var names []string
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		names = append(names, match[1])
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func readTestSources(t *testing.T) string {
	var sources strings.Builder
	project := os.DirFS(projectRoot)
	NoError(t, fs.WalkDir(project, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(project, path)
		sources.Write(source)
		return err
	}))
	return sources.String()
}
