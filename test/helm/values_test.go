//go:build extended

package helm

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
)

// renderChart returns the output and the error message of helm template, for example-values.yaml with deployment.
func (s shell) renderChart(deployment string) string {
	chart, err := filepath.Abs("../../deploy/helm/steer")
	require.NoError(s, err)
	require.NoError(s, os.WriteFile(filepath.Join(s.directory, "values.yaml"), []byte("deployment: "+deployment), 0o600))
	return s.runScript("ln -sfn %s chart; helm template steer chart --values chart/example-values.yaml --values values.yaml 2>&1 | tee chart.yaml || true", chart)
}

func TestChartRefusesANameThatHelmReadsAsABoolean(t *testing.T) {
	s := shell{t, t.TempDir()}
	for deployment, isRefused := range map[string]bool{
		`{audience: {region_by_location: {NO: east, SE: east}}}`:   true,
		`{regions: [{name: east}, {name: on}]}`:                    true,
		`{isps: [other, yes]}`:                                     true,
		`{audience: {region_by_location: {"NO": east, SE: east}}}`: false,
		`{budget: {reserve_worst_case: true}}`:                     false,
	} {
		if output := s.renderChart(deployment); strings.Contains(output, "so quote them") != isRefused {
			t.Errorf("%s gives %.300q, expected a refusal: %t", deployment, output, isRefused)
		}
	}
}

func TestSecretHasEachKeyThatThePodsMount(t *testing.T) {
	s := shell{t, t.TempDir()}
	output := s.renderChart(`{audience: {isp_by_asn: {7922: other}}, providers: [{name: alpha, price_per_gb: 0.002}, {name: bravo, price_per_gb: 0.002},
  {name: "Média = Charlie, Inc.", price_per_gb: 0.002}, {name: delta.net, price_per_gb: 0.002}]}`)
	secret := s.runScript(`sed --quiet '/deployment.yaml: |/,/^---/s/^    //p' chart.yaml >deployment.yaml
		%s init; chart/print-secret.sh secrets steer`, launchertest.BuildBinary(t))
	matches := regexp.MustCompile(`\{key: "([^"]*)"`).FindAllStringSubmatch(output, -1)
	if len(matches) == 0 {
		t.Fatalf("the pods mount no key: %.300s", output)
	}
	for _, match := range matches {
		if !strings.Contains(secret, "\n  "+match[1]+": ") {
			t.Fatalf("the Secret lacks the key %q", match[1])
		}
	}
}
