//go:build extended

package mutation

import (
	"bufio"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

const maxSeedCount = "1000"

var findingCount = flag.Int("findings", 1, "number of seeds that must find each planted bug; more than 1 shows the margin")

func runGo(t *testing.T, arguments ...string) (output string, err error) {
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir = moduleRoot
	combined, err := command.CombinedOutput()
	return string(combined), err
}

func TestFaultSimulationFindsEachPlantedBug(t *testing.T) {
	t.Parallel()
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			binary := filepath.Join(t.TempDir(), "steer")
			if output, err := runGo(t, "build", "-overlay", writeOverlay(t, bug), "-o", binary, "./cmd/steer"); err != nil {
				t.Fatalf("build: %v\n%s", err, output)
			}
			command := exec.CommandContext(t.Context(), binary, "fuzz", "--count", maxSeedCount, "--max-failures", maxSeedCount, "--no-shrink")
			// The bugs run in parallel, so each needs few workers.
			command.Env = append(os.Environ(), "GOMAXPROCS=2")
			output, err := command.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, command.Start())
			defer func() {
				// The exit status says only that some seed failed.
				_ = command.Process.Signal(os.Kill)
				_ = command.Wait()
			}()
			failure := regexp.MustCompile(`^seed (\d+): .*\b` + string(bug.kind) + ` \d`)
			var seeds []string
			for lines := bufio.NewScanner(output); len(seeds) < *findingCount && lines.Scan(); {
				if match := failure.FindStringSubmatch(lines.Text()); match != nil {
					seeds = append(seeds, match[1])
				}
			}
			t.Logf("%s: found by seeds %v", bug.name, seeds)
			if len(seeds) < *findingCount {
				t.Errorf("%d of %s seeds found a violation of kind %s, expected %d", len(seeds), maxSeedCount, bug.kind, *findingCount)
			}
		})
	}
}

func TestWholeClusterTestFailsWithoutItsGuard(t *testing.T) {
	t.Parallel()
	for _, removed := range removedGuards {
		t.Run(removed.name, func(t *testing.T) {
			t.Parallel()
			output, err := runGo(t, "test", "-tags", "extended", "-vet", "off", "-overlay", writeOverlay(t, removed.mutation),
				"-run", "^"+removed.testName, "./internal/lab/sim/systemtest")
			if err == nil || !strings.Contains(output, "--- FAIL: "+removed.testName) || !strings.Contains(output, removed.expectedOutput) {
				t.Fatalf("%s did not fail with %q:\n%s", removed.testName, removed.expectedOutput, output)
			}
			t.Log(output)
		})
	}
}

// This test takes over 4 minutes of real time, and is not part of CI.
func TestSmallOverrunIsFoundOnRealProcesses(t *testing.T) {
	// The nodes' binary is built by the test, so the overlay has to be in the environment.
	t.Setenv("GOFLAGS", os.Getenv("GOFLAGS")+" -overlay="+writeOverlay(t, meterUndercount))
	output, err := runGo(t, "test", "-tags", "extended", "-vet", "off", "-count", "1", "-run", "^TestBillStaysJustWithinTheCap", "./test/promises")
	violation := regexp.MustCompile(`the bill is (1\.0\d+ of the cap|already .*)`).FindString(output)
	if err == nil || violation == "" {
		t.Fatalf("the test found neither an overrun under 10%% nor a spend below the bill:\n%s", output)
	}
	t.Log(violation)
}
