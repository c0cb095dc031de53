//go:build extended && linux

package connections

import (
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

var binaryFlag = flag.String("binary", "", "the steer executable (default: a new build)")

const (
	ispCount = 20
	// incidentPop is the cheapest PoP, and so has most of the players.
	incidentPop = "alpha"

	deploymentHeader = `ladder_kbps: [365, 730, 1100, 2000, 3000, 4500, 6000, 7800]
budget: {window: 1h, cap_dollars: 100000}
providers:
  - {name: alpha, tier: standard, price_per_gb: 0.002}
  - {name: bravo, tier: standard, price_per_gb: 0.003}
  - {name: cobalt, tier: premium, price_per_gb: 0.008}
regions: [{name: east}]
device_classes: [{name: tv, max_kbps: 7800}, {name: mobile, max_kbps: 3000}]
pops:
  - {name: alpha, provider: alpha, region: east}
  - {name: bravo, provider: bravo, region: east}
  - {name: cobalt, provider: cobalt, region: east}
replica_count: 1
player: {directive_hold: 10s}
`
)

// keyArguments are the arguments of openssl for each type of certificate.
var keyArguments = map[string]string{"ECDSA": "ec -pkeyopt ec_paramgen_curve:P-256", "RSA": "rsa:2048"}

type clusterOptions struct {
	edgeCount int
	// edgeCoreCount is the number of cores that the edges share. No other process of the test uses them.
	edgeCoreCount int
	keyType       string
	edgeArguments []string
}

// cluster is one region with one node of each role but the edge.
type cluster struct {
	testing.TB
	clusterOptions
	binary, directory     string
	edgeCores, otherCores coreSet
	ports                 launcher.Ports
	// edges, edgeAddresses and adminAddresses are parallel.
	edges                         []*exec.Cmd
	edgeAddresses, adminAddresses []string
	// hasIncident makes incidentPop report no capacity.
	hasIncident atomic.Bool
}

// prepareCluster starts every node but the edges.
func prepareCluster(t testing.TB, options clusterOptions) *cluster {
	c := &cluster{TB: t, clusterOptions: options, binary: *binaryFlag, directory: t.TempDir(), edges: make([]*exec.Cmd, options.edgeCount)}
	if c.binary == "" {
		c.binary = launchertest.BuildBinary(t)
	}
	t.Cleanup(c.ports.Close)
	c.edgeCores, c.otherCores = splitCores(t, options.edgeCoreCount)
	agentAddress := c.reserveAddress()
	c.writeDeployment(agentAddress)
	c.runCommand(c.binary, "init")
	c.runCommand("openssl", "req -x509 -nodes -subj /CN=steer -keyout public.pem -out public.pem -newkey "+keyArguments[options.keyType])
	for _, role := range []string{"ledger", "controller"} {
		c.runCommand(c.binary, "bootstrap --name "+role)
	}
	for _, role := range []string{"ledger", "controller", "aggregator", "pop-agent"} {
		command := c.otherCores.newCommand(c.binary, role, "--name", role)
		command.Dir = c.directory
		startProcess(t, command, syscall.SIGKILL)
	}
	client, err := pki.NewHTTPClient(filepath.Join(c.directory, "secrets"), pki.Pop)
	require.NoError(t, err)
	go c.sendPopReports(client, agentAddress)
	return c
}

func startCluster(t testing.TB, options clusterOptions) *cluster {
	c := prepareCluster(t, options)
	c.startEdges()
	return c
}

func (c *cluster) reserveAddress() string {
	address, err := c.ports.Reserve()
	require.NoError(c, err)
	return address
}

func (c *cluster) writeFile(name, text string) {
	require.NoError(c, os.WriteFile(filepath.Join(c.directory, name), []byte(text), 0o600))
}

func (c *cluster) writeDeployment(agentAddress string) {
	var text strings.Builder
	text.WriteString(deploymentHeader + "isps:\n")
	for index := range ispCount {
		fmt.Fprintf(&text, "  - isp-%d\n", index)
	}
	text.WriteString("nodes:\n")
	addNode := func(name, role, fields string) (adminAddress string) {
		adminAddress = c.reserveAddress()
		fmt.Fprintf(&text, "  - {name: %s, role: %s, site: a, address: %q, admin_address: %q, %s}\n", name, role, c.reserveAddress(), adminAddress, fields)
		return adminAddress
	}
	for _, role := range []string{"ledger", "controller", "aggregator"} {
		addNode(role, role, "")
	}
	addNode("pop-agent", "pop-agent", fmt.Sprintf("public_address: %q, pops: [alpha, bravo, cobalt]", agentAddress))
	for index := range c.edgeCount {
		address := c.reserveAddress()
		c.edgeAddresses = append(c.edgeAddresses, address)
		c.adminAddresses = append(c.adminAddresses, addNode(fmt.Sprint("edge-", index), "edge", fmt.Sprintf("public_address: %q, regions: [east]", address)))
	}
	c.writeFile("deployment.yaml", text.String())
}

func (c *cluster) runCommand(program, arguments string) {
	command := exec.Command(program, strings.Fields(arguments)...)
	command.Dir = c.directory
	if output, err := command.CombinedOutput(); err != nil {
		c.Fatalf("%s %s: %v\n%s", program, arguments, err, output)
	}
}

func (c *cluster) newEdgeCommand(index int, cores coreSet) *exec.Cmd {
	arguments := []string{c.binary, "edge", "--name", fmt.Sprint("edge-", index), "--anonymous-sessions", "--public-certificate", "public.pem"}
	command := cores.newCommand(append(arguments, c.edgeArguments...)...)
	command.Dir = c.directory
	return command
}

// startEdge returns once the edge listens.
func (c *cluster) startEdge(index int, command *exec.Cmd) {
	c.edges[index] = command
	startProcess(c, command, syscall.SIGKILL)
	waitForListener(c, c.edgeAddresses[index])
}

func (c *cluster) startEdges() {
	for index := range c.edges {
		c.startEdge(index, c.newEdgeCommand(index, c.edgeCores))
	}
}

func (c *cluster) signalEdges(signal syscall.Signal) {
	for _, edge := range c.edges {
		require.NoError(c, edge.Process.Signal(signal))
	}
}

func (c *cluster) listEdgeProcessIDs() (ids []int) {
	for _, edge := range c.edges {
		ids = append(ids, edge.Process.Pid)
	}
	return ids
}

func waitForListener(t testing.TB, address string) {
	launchertest.WaitUntil(t, address+" accepts connections", func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
}

func (c *cluster) sendPopReports(client *http.Client, agentAddress string) {
	for at := range time.Tick(time.Second) {
		if c.Context().Err() != nil {
			return
		}
		for _, pop := range []string{"alpha", "bravo", "cobalt"} {
			headroom := 500_000
			if pop == incidentPop && c.hasIncident.Load() {
				headroom = 0
			}
			report := fmt.Sprintf(`{"reports":[{"pop":%q,"at_ms":%d,"capacity_kbps":%d,"load_kbps":1000,"headroom":%d}]}`, pop, at.UnixMilli(), 8000*headroom, headroom)
			if response, err := client.Post("http://"+agentAddress+"/v1/pop-reports", "application/json", strings.NewReader(report)); err == nil {
				_ = response.Body.Close()
			}
		}
	}
}

// readAdminPage returns a page of the first edge.
func (c *cluster) readAdminPage(target string) string {
	client, err := pki.NewHTTPClient(filepath.Join(c.directory, "secrets"), pki.Admin)
	require.NoError(c, err)
	request, err := http.NewRequest(http.MethodGet, "http://"+c.adminAddresses[0]+target, nil)
	require.NoError(c, err)
	request.Close = true
	response, err := client.Do(request)
	require.NoError(c, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	require.NoError(c, err)
	return string(page)
}
