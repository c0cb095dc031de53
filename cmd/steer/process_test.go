package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/loadtest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/runtime/pki"
)

const commandTimeout = 3 * time.Minute

// shell runs the binary in an empty working directory.
type shell struct {
	*testing.T
	binary, directory string
}

func (s shell) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s shell) readFile(name string) string {
	s.Helper()
	data, err := os.ReadFile(s.getPath(name))
	require.NoError(s, err)
	return string(data)
}

func (s shell) newCommand(line string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	s.Cleanup(cancel)
	command := exec.CommandContext(ctx, s.binary, strings.Fields(line)...)
	command.Dir = s.directory
	return command
}

func (s shell) runCommand(line string) string {
	s.Helper()
	output, err := s.newCommand(line).CombinedOutput()
	if err != nil {
		s.Fatalf("steer %s: %v\n%s", line, err, output)
	}
	return string(output)
}

func (s shell) requireFailure(line, expectedText string) {
	s.Helper()
	if output, err := s.newCommand(line).CombinedOutput(); err == nil || !strings.Contains(string(output), expectedText) {
		s.Errorf("steer %s: error %v and output %q, expected a failure with %q", line, err, output, expectedText)
	}
}

// startCommand writes the command's output to the file logName.
func (s shell) startCommand(line, logName string) *exec.Cmd {
	log, err := os.Create(s.getPath(logName))
	require.NoError(s, err)
	defer log.Close()
	command := s.newCommand(line)
	command.Stdout = log
	command.Stderr = log
	require.NoError(s, command.Start())
	s.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	return command
}

func (s shell) waitForText(name, text string) {
	s.Helper()
	launchertest.WaitUntil(s, fmt.Sprintf("%s contains %q", name, text), func() bool {
		data, _ := os.ReadFile(s.getPath(name))
		return strings.Contains(string(data), text)
	})
}

// requireSteering checks that the run in directory measured viewers, telemetry, decisions and resource use.
func (s shell) requireSteering(directory string) {
	s.Helper()
	var figures report.Report
	var result loadtest.Result
	require.NoError(s, json.Unmarshal([]byte(s.readFile(directory+"/report.json")), &figures))
	require.NoError(s, json.Unmarshal([]byte(s.readFile(directory+"/usage.json")), &result))
	if figures.MovesPerViewerHour == 0 || figures.EventsPerSecond == 0 || figures.ControlPlaneCores == 0 || figures.ControlPlaneRSSBytes == 0 ||
		result.RecordCounts["apply"] == 0 || result.RecordCounts["audit"] == 0 || result.RecordCounts["bill"] == 0 || len(result.MissingHosts) > 0 {
		s.Errorf("the run has the report %+v and the result %+v", figures, result)
	}
}

func TestCommandsOnRealProcesses(t *testing.T) {
	binary := launchertest.BuildBinary(t)
	for name, test := range map[string]func(shell){
		"UpWithEveryFaultType":       testUp,
		"UpWithDirectPlayers":        testDirectPlayers,
		"ClusterWithAMachineRestart": testCluster,
		"EdgesBehindABalancer":       testEdgesBehindBalancer,
		"PopFindsAPool":              testPopFindsPool,
		"InitBootstrapAndRoles":      testDeployment,
		"InterruptedUpLeavesNoNode":  func(s shell) { testLauncherExit(s, syscall.SIGINT) },
		"KilledLauncherLeavesNoNode": func(s shell) { testLauncherExit(s, syscall.SIGKILL) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := shell{t, binary, t.TempDir()}
			require.NoError(s, os.CopyFS(s.directory, os.DirFS("testdata")))
			test(s)
		})
	}
}

func testUp(s shell) {
	output := s.runCommand("up --scenario faults.yaml --history --out out")
	for _, expected := range []string{"dashboard  http://", "viewers", "fault ends: kill [controller-", "fault ends: clock_skew [aggregator-"} {
		if !strings.Contains(output, expected) {
			s.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
	s.requireSteering("out")
	s.runCommand("check out")
}

// testDirectPlayers relies on steer up to fail after any invalid reply.
func testDirectPlayers(s shell) {
	output := s.runCommand("up --scenario direct.yaml --out out")
	s.requireSteering("out")
	var result loadtest.Result
	require.NoError(s, json.Unmarshal([]byte(s.readFile("out/usage.json")), &result))
	// Of 1,000 viewers, a tenth are passive, and a third or more use the edge that is killed.
	connections := result.Connections
	if connections.PeakCount < 850 || connections.Replies.CountSamples() < 2000 || connections.Outages.CountSamples() < 200 {
		s.Errorf("too few connections, replies or reconnections:\n%s", output)
	}
	if !strings.Contains(output, "players    https://") {
		s.Errorf("the players do not use TLS:\n%s", output)
	}
}

func testLauncherExit(s shell, signal syscall.Signal) {
	command := s.startCommand("up --scenario faults.yaml --out out", "up.log")
	s.waitForText("up.log", "STEER_DEPLOYMENT=")
	_, exported, _ := strings.Cut(s.readFile("up.log"), "STEER_DEPLOYMENT=")
	deployment, err := config.Load(strings.Fields(exported)[0])
	require.NoError(s, err)
	// An open connection outlasts everything but its process, and nobody else can take it over as they could a port.
	var connections []net.Conn
	for _, node := range deployment.Nodes {
		launchertest.WaitUntil(s, node.Name+" listens", func() bool {
			connection, err := net.Dial("tcp", node.AdminAddress)
			if err == nil {
				connections = append(connections, connection)
				_, err = connection.Write([]byte("GET /healthz HTTP/1.1\r\nHost: steer\r\n\r\n"))
			}
			return err == nil
		})
	}
	require.NoError(s, command.Process.Signal(signal))
	_ = command.Wait()
	for index, connection := range connections {
		require.NoError(s, connection.SetReadDeadline(time.Now().Add(launchertest.Timeout)))
		if _, err := io.Copy(io.Discard, connection); os.IsTimeout(err) {
			s.Errorf("%s is still running", deployment.Nodes[index].Name)
		}
	}
}

// replacePorts gives every node of the deployment file in directory free ports.
func (s shell) replacePorts(directory string, ports *launcher.Ports) *config.Deployment {
	path := s.getPath(directory + "/deployment.yaml")
	deployment, err := config.Load(path)
	require.NoError(s, err)
	for index := range deployment.Nodes {
		node := &deployment.Nodes[index]
		node.Address = ""
		node.AdminAddress = ""
		node.PublicAddress = ""
		require.NoError(s, launcher.AssignAddresses(node, ports.Reserve))
	}
	data, err := deployment.Marshal()
	require.NoError(s, err)
	require.NoError(s, os.WriteFile(path, data, 0o644))
	return deployment
}

func testDeployment(s shell) {
	var ports launcher.Ports
	defer ports.Close()
	s.requireFailure("edge --name edge-1", "deployment.yaml")
	s.runCommand("init")
	deployment := s.replacePorts(".", &ports)
	s.runCommand("init --renew")
	s.requireFailure("edge --name ledger-1", "ledger-1 has role ledger")
	s.requireFailure("bootstrap --name edge-1", "only controllers and ledgers")
	s.requireFailure("rotate admin retire", "the next rotation step of admin is add")
	if output := s.runCommand("rotate directive add"); !strings.Contains(output, "steer rotate directive activate") {
		s.Errorf("the output does not name the next step: %s", output)
	}
	var commands []*exec.Cmd
	for _, node := range deployment.Nodes {
		if node.Role == config.RoleController || node.Role == config.RoleLedger {
			s.runCommand("bootstrap --name " + node.Name)
			s.requireFailure("bootstrap --name "+node.Name, "data/"+node.Name)
		}
		commands = append(commands, s.startCommand(fmt.Sprintf("%s --name %s", node.Role, node.Name), node.Name+".log"))
	}
	for _, node := range deployment.Nodes {
		s.waitForText(node.Name+".log", "settings installed")
	}
	for _, command := range commands {
		require.NoError(s, command.Process.Signal(syscall.SIGTERM))
	}
	for _, command := range commands {
		require.NoError(s, command.Wait())
	}
}

func testCluster(s shell) {
	var ports launcher.Ports
	defer ports.Close()
	// The hosts are names only: the test replaces their addresses with free loopback ports.
	hosts := []string{"a", "b", "c", "plant"}
	require.NoError(s, os.WriteFile(s.getPath("hosts"), []byte("a east control\nb west control\nc south control\nplant east plant 3\n"), 0o644))
	s.runCommand("cluster prepare faults.yaml --hosts hosts --run run")
	s.replacePorts("run", &ports)
	plan := s.replacePlanPorts(&ports)

	start := time.Now().Add(loadtest.StartDelay + time.Second).Truncate(time.Second)
	startMachine := func(host, flags string) *exec.Cmd {
		return s.startCommand(fmt.Sprintf("cluster start --run run --host %s --start %d --data data-%[1]s --out out-%[1]s --archive %[1]s.tar.zst --serve %[3]s",
			host, start.Unix(), flags), host+".log")
	}
	machines := map[string]*exec.Cmd{}
	for _, host := range hosts {
		machines[host] = startMachine(host, "--bootstrap")
	}
	s.waitForText("c.log", "fault ends: clock_skew")
	require.NoError(s, machines["c"].Process.Kill())
	_ = machines["c"].Wait()
	s.requireFailure(fmt.Sprintf("cluster start --run run --host c --start %d --data data-c --out out-c --bootstrap", start.Unix()), "without bootstrapping")
	startMachine("c", "")
	for _, host := range hosts {
		s.waitForText(host+".log", "The results are complete.")
	}
	for _, machine := range plan.Machines {
		s.requireResultsRefusal(machine.ResultsAddress)
	}
	// The load generator's pace depends on how busy the test machine is.
	for directory, source := range map[string]string{"pulled": "--pull", "unpacked": "--archives ."} {
		output, err := s.newCommand("cluster merge --run run --out " + directory + " " + source).CombinedOutput()
		if _, problem, _ := strings.Cut(string(output), "steer: error: "); err != nil && !strings.HasPrefix(problem, "the load generator fell") {
			s.Fatalf("merge %s: %v\n%s", source, err, output)
		}
		s.requireSteering(directory)
	}
	if s.readFile("pulled/report.json") != s.readFile("unpacked/report.json") {
		s.Error("the two ways to collect results give different reports")
	}
}

func (s shell) replacePlanPorts(ports *launcher.Ports) (plan loadtest.Plan) {
	require.NoError(s, json.Unmarshal([]byte(s.readFile("run/plan.json")), &plan))
	reserve := func() string {
		address, err := ports.Reserve()
		require.NoError(s, err)
		return address
	}
	for index := range plan.PopAddresses {
		plan.PopAddresses[index] = reserve()
	}
	for index := range plan.Machines {
		machine := &plan.Machines[index]
		machine.ResultsAddress = reserve()
		require.NoError(s, pki.IssueCertificates(s.getPath("run/secrets"), []config.Node{machine.GetIdentity()}))
	}
	data, err := json.Marshal(plan)
	require.NoError(s, err)
	require.NoError(s, os.WriteFile(s.getPath("run/plan.json"), data, 0o644))
	return plan
}

func (s shell) requireResultsRefusal(address string) {
	client, err := pki.NewHTTPClient(s.getPath("run/secrets"), pki.Pop)
	require.NoError(s, err)
	launchertest.WaitUntil(s, address+" refuses a PoP's token", func() bool {
		response, err := client.Get("https://" + address + "/results")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusForbidden
	})
}
