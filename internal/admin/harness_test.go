package admin

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

// operator uses a running cluster as a person would: with the steer command and with HTTP.
type operator struct {
	t          *testing.T
	cluster    *launcher.Cluster
	deployment *config.Deployment
}

func (o *operator) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(o.cluster.Binary, arguments...)
	command.Env = append(os.Environ(), "STEER_AUTHOR=ana",
		"STEER_DEPLOYMENT="+o.cluster.GetDeploymentPath(), "STEER_SECRETS="+o.cluster.SecretsDirectory)
	return command
}

// tryCommand runs steer with arguments, and returns its standard output and error.
func (o *operator) tryCommand(arguments ...string) (string, error) {
	output, err := o.newCommand(arguments...).CombinedOutput()
	return string(output), err
}

// run runs a command line without quoting, and requires success and each of expected in its output.
func (o *operator) run(commandLine string, expected ...string) string {
	o.t.Helper()
	output, err := o.tryCommand(strings.Fields(commandLine)...)
	if err != nil || slices.ContainsFunc(expected, func(part string) bool { return !strings.Contains(output, part) }) {
		o.t.Fatalf("steer %s: error %v, expected %q in:\n%s", commandLine, err, expected, output)
	}
	return output
}

func (o *operator) requireFailure(commandLine, expected string) {
	o.t.Helper()
	if output, err := o.tryCommand(strings.Fields(commandLine)...); err == nil || !strings.Contains(output, expected) {
		o.t.Fatalf("steer %s: error %v, expected a failure with %q:\n%s", commandLine, err, expected, output)
	}
}

// waitForStatus polls steer status until isExpected accepts it.
func (o *operator) waitForStatus(description string, isExpected func(*status.Cluster) bool) (cluster *status.Cluster) {
	o.t.Helper()
	launchertest.WaitUntil(o.t, description, func() bool {
		output, err := o.tryCommand("status", "--json")
		cluster = &status.Cluster{}
		return err == nil && json.Unmarshal([]byte(output), cluster) == nil && isExpected(cluster)
	})
	return cluster
}

func hasFinding(kind status.FindingKind) func(*status.Cluster) bool {
	return func(cluster *status.Cluster) bool {
		return slices.ContainsFunc(cluster.Findings, func(f status.Finding) bool { return f.Kind == kind && f.ResolvedAt.IsZero() })
	}
}

func (o *operator) findNode(name string) *config.Node {
	return &o.deployment.Nodes[slices.IndexFunc(o.deployment.Nodes, func(node config.Node) bool { return node.Name == name })]
}

func (o *operator) readToken(credential pki.Credential) string {
	token, err := pki.ReadToken(o.cluster.SecretsDirectory, credential)
	require.NoError(o.t, err)
	return token
}

// send makes a request to a node's admin address, with no Authorization header if token is "".
func (o *operator) send(nodeName, token, method, path, body string) (statusCode int, reply string) {
	o.t.Helper()
	request, err := http.NewRequest(method, pki.BuildBaseURL(o.findNode(nodeName).AdminAddress)+path, strings.NewReader(body))
	require.NoError(o.t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(o.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(o.t, err)
	return response.StatusCode, string(data)
}

// applyDeployment writes the operator's copy of the deployment to the file, and applies it.
func (o *operator) applyDeployment(expected ...string) {
	o.t.Helper()
	require.NoError(o.t, o.cluster.SetDeployment(o.deployment))
	o.run("settings apply --reason test", expected...)
}

// waitForDefaultDecision waits until the shard of cohort, which has had no viewer, runs and explains that.
func (o *operator) waitForDefaultDecision(cohort string) {
	o.t.Helper()
	launchertest.WaitUntil(o.t, "the default decision of "+cohort, func() bool {
		output, err := o.tryCommand("explain", cohort)
		return err == nil && strings.Contains(output, "had issued no decision")
	})
}
