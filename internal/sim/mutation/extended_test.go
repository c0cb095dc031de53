//go:build extended

package mutation

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kiwara.example/steer/internal/require"
)

const maxSeedCount = "1000"

func runGo(t *testing.T, arguments ...string) (output string, err error) {
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir = moduleRoot
	combined, err := command.CombinedOutput()
	return string(combined), err
}

func TestFaultSimulationFindsEachPlantedBug(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			binary := filepath.Join(t.TempDir(), "steer")
			if output, err := runGo(t, "build", "-overlay", writeOverlay(t, bug), "-o", binary, "./cmd/steer"); err != nil {
				t.Fatalf("build: %v\n%s", err, output)
			}
			command := exec.CommandContext(t.Context(), binary, "fuzz", "--count", maxSeedCount, "--max-failures", maxSeedCount, "--no-shrink")
			output, err := command.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, command.Start())
			defer func() {
				// The exit status says only that some seed failed.
				_ = command.Process.Signal(os.Kill)
				_ = command.Wait()
			}()
			failure := regexp.MustCompile(`^seed \d+: .*\b` + string(bug.kind) + ` \d`)
			for lines := bufio.NewScanner(output); lines.Scan(); {
				if failure.MatchString(lines.Text()) {
					t.Log(lines.Text())
					return
				}
			}
			t.Errorf("%s seeds found no violation of kind %s", maxSeedCount, bug.kind)
		})
	}
}

func TestWholeClusterTestFailsWithoutItsGuard(t *testing.T) {
	for _, removed := range removedGuards {
		t.Run(removed.name, func(t *testing.T) {
			output, err := runGo(t, "test", "-tags", "extended", "-vet", "off", "-overlay", writeOverlay(t, removed.mutation),
				"-run", "^"+removed.testName, "./internal/sim/systemtest")
			if err == nil || !strings.Contains(output, "--- FAIL: "+removed.testName) || !strings.Contains(output, removed.expectedOutput) {
				t.Fatalf("%s did not fail with %q:\n%s", removed.testName, removed.expectedOutput, output)
			}
			t.Log(output)
		})
	}
}
