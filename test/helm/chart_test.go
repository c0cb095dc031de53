//go:build extended

package helm

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	// podCount is that of example-values.yaml.
	podCount    = 17
	viewerCount = 50
	poolHost    = "east.steer.example.com"
)

// The commands are those of docs/kubernetes.md.
func TestInstalledChartServesViewers(t *testing.T) {
	chart, err := filepath.Abs("../../deploy/helm/steer")
	require.NoError(t, err)
	t.Setenv("CGO_ENABLED", "0")
	binary := launchertest.BuildBinary(t)
	s := startControlPlane(t)
	s.runScript(`
		cp %[2]s steer
		helm lint --strict %[1]s --values %[1]s/example-values.yaml
		helm install steer %[1]s --values %[1]s/example-values.yaml --set bootstrapUntil=$(date -u -d '30 minutes' +%%FT%%TZ) \
			--set edge.publicCertificateSecret=public --set signingSecrets.alpha=signing --set 'deployment.providers[0].signing.scheme=secure-link' \
			--set 'deployment.providers[0].signing.directory=/'
		kubectl get configmap steer-deployment --output 'jsonpath={.data.deployment\.yaml}' >deployment.yaml
		./steer init
		%[1]s/print-secret.sh secrets steer | kubectl apply --filename -
		kubectl create secret generic signing --from-file secrets/signing/alpha
		openssl x509 -in secrets/nodes/east.pem -out tls.crt; openssl pkey -in secrets/nodes/east.pem -out tls.key
		kubectl create secret tls public --cert tls.crt --key tls.key
		echo %[3]s %[4]s >>hosts`, chart, binary, bridgeAddress, poolHost)
	var pods []*pod
	launchertest.WaitUntil(t, "Kubernetes has created all pods", func() bool {
		pods = listObjects[*pod](s, "pods")
		return len(pods) == podCount
	})
	s.preparePods(pods)
	balancer := launchertest.StartBalancer(t, bridgeAddress+":443")
	for _, p := range pods {
		s.startPod(p)
		if address := p.findAddress("public"); address != "" {
			balancer.AddBackend(address, p.isReady)
		}
	}
	s.startPrometheus(pods)
	areAllReady := func() bool { return !slices.ContainsFunc(pods, func(p *pod) bool { return !p.isReady() }) }
	launchertest.WaitUntil(t, "all pods are ready", areAllReady)
	pollViewers := s.startViewers()
	s.runScript("./steer limit '*/*/*' 3000 --for 1h --reason test")

	// Both bootstrap again: one on its store, and one that has lost its volume.
	for name, script := range map[string]string{"steer-controller-0": "true %s", "steer-ledger-0": "rm --recursive %s/var/lib/steer/data"} {
		p := pods[slices.IndexFunc(pods, func(p *pod) bool { return p.Metadata.Name == name })]
		p.kill()
		s.runScript(script, p.root)
		s.startPod(p)
	}
	launchertest.WaitUntil(t, "all pods are ready again", areAllReady)
	launchertest.WaitUntil(t, "the ledger without its volume has the limit, and counts the viewers", func() bool {
		pollViewers()
		return s.queryPrometheus(`steer_overrides{pod="steer-ledger-0"} == 1`) && s.queryPrometheus(fmt.Sprintf(`steer_region_viewers{pod="steer-ledger-0"} == %d`, viewerCount))
	})

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(findData(listObjects[dataObject[string]](s, "configmaps"), "steer-dashboard")["steer.json"]), &dashboard))
	if len(dashboard.Panels) == 0 {
		t.Error("the dashboard has no panel")
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			// A viewer counts from its join, but its bitrate only from a later poll.
			launchertest.WaitUntil(t, "the query "+target.Expr+" has a result", func() bool {
				hasResult := s.queryPrometheus(strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
				if !hasResult {
					pollViewers()
				}
				return hasResult
			})
		}
	}
}

// callJSON reports whether the response is a success, which it decodes into output.
func callJSON(client *http.Client, method, target string, output any) bool {
	request, _ := http.NewRequest(method, target, nil)
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode/100 == 2 && json.NewDecoder(response.Body).Decode(output) == nil
}

// startViewers returns a function that makes one steering request for each viewer.
func (s shell) startViewers() (pollViewers func()) {
	client, err := pki.NewHTTPClient(filepath.Join(s.directory, "secrets"), pki.Backend)
	require.NoError(s, err)
	reloadURLs := make([]string, viewerCount)
	for index := range reloadURLs {
		var session struct{ Token string }
		launchertest.WaitUntil(s, "a viewer is admitted", func() bool {
			return callJSON(client, http.MethodPost, fmt.Sprintf("https://%s/v1/sessions?session=%016x", poolHost, index+1), &session)
		})
		reloadURLs[index] = "https://" + poolHost + "/v1/steer?token=" + url.QueryEscape(session.Token)
	}
	return func() {
		for index, target := range reloadURLs {
			var reply struct {
				ReloadURL string   `json:"RELOAD-URI"`
				Pathways  []string `json:"PATHWAY-PRIORITY"`
			}
			if !callJSON(client, http.MethodGet, target+"&CMCD="+url.QueryEscape("bl=6000,br=3000,mtp=20000"), &reply) || len(reply.Pathways) == 0 {
				s.Fatalf("viewer %d got no pathway from %s", index, target)
			}
			reloadURLs[index] = reply.ReloadURL
		}
		time.Sleep(2 * time.Second)
	}
}

func (s shell) startPrometheus(pods []*pod) {
	configuration := "global: {scrape_interval: 1s}\nscrape_configs:\n"
	for _, p := range pods {
		role, _, _ := strings.Cut(p.Metadata.Labels["app.kubernetes.io/component"], "-east")
		configuration += fmt.Sprintf(`- {job_name: %s, scheme: https, authorization: {credentials_file: secrets/tokens/read-only},
   tls_config: {ca_file: secrets/trusted.pem, server_name: %s.steer.internal}, static_configs: [{targets: [%q], labels: {pod: %[1]s}}]}
`, p.Metadata.Name, role, p.findAddress("admin"))
	}
	require.NoError(s, os.WriteFile(filepath.Join(s.directory, "prometheus.yaml"), []byte(configuration), 0o600))
	s.startCommand("prometheus", s.newCommand("exec prometheus --config.file prometheus.yaml --storage.tsdb.path samples --web.listen-address 127.0.0.1:9090"))
}

// queryPrometheus reports whether expression has a result.
func (s shell) queryPrometheus(expression string) bool {
	var reply struct{ Data struct{ Result []any } }
	return callJSON(http.DefaultClient, http.MethodGet, "http://127.0.0.1:9090/api/v1/query?query="+url.QueryEscape(expression), &reply) && len(reply.Data.Result) > 0
}
