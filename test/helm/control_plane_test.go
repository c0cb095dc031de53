//go:build extended

package helm

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
)

// bridgeAddress is the test's own address on the pods' network.
const bridgeAddress = "10.1.0.1"

// TestMain runs the tests in a network and a mount namespace of their own.
func TestMain(m *testing.M) {
	const marker = "STEER_TEST_IS_ISOLATED"
	if os.Getenv(marker) != "" {
		m.Run()
		return
	}
	path, err := exec.LookPath("unshare")
	if err == nil {
		err = syscall.Exec(path, append([]string{path, "--net", "--mount"}, os.Args...), append(os.Environ(), marker+"=1"))
	}
	panic(err)
}

// shell runs scripts in a temporary directory.
type shell struct {
	*testing.T
	directory string
}

func (s shell) newCommand(script string) *exec.Cmd {
	command := exec.Command("bash", "-euo", "pipefail", "-c", script)
	command.Dir = s.directory
	return command
}

func (s shell) runScript(format string, arguments ...any) string {
	s.Helper()
	command := s.newCommand(fmt.Sprintf(format, arguments...))
	command.Stderr = s.Output()
	output, err := command.Output()
	if err != nil {
		s.Fatalf("%v: %v\n%s", command.Args, err, output)
	}
	return string(output)
}

// startCommand returns a function that kills the process, which the end of the test also does.
func (s shell) startCommand(logName string, command *exec.Cmd) (kill func()) {
	log, err := os.Create(filepath.Join(s.directory, logName+".log"))
	require.NoError(s, err)
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	require.NoError(s, command.Start())
	kill = func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	s.Cleanup(func() {
		kill()
		if s.Failed() {
			s.Log(logName, s.runScript("tail --lines 5 %s", log.Name()))
		}
	})
	return kill
}

// startControlPlane starts etcd, the API server and the controller manager. The default namespace admits only restricted pods.
func startControlPlane(t *testing.T) shell {
	s := shell{t, t.TempDir()}
	t.Setenv("KUBECONFIG", filepath.Join(s.directory, "kubeconfig"))
	s.runScript(`
		ip link set lo up; ip link add pods type bridge; ip address add %s/16 dev pods; ip link set pods up
		mount --types tmpfs tmpfs /run
		echo 127.0.0.1 localhost >hosts; mount --bind hosts /etc/hosts
		openssl genrsa -out account.key 2048
		echo test,admin,admin,system:masters >tokens.csv
		kubectl config set-cluster test --server https://127.0.0.1:6443 --insecure-skip-tls-verify
		kubectl config set-credentials test --token test
		kubectl config set-context test --cluster test --user test; kubectl config use-context test`, bridgeAddress)
	s.startCommand("etcd", s.newCommand("exec etcd --data-dir etcd"))
	s.startCommand("apiserver", s.newCommand(`exec kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir certificates --token-auth-file tokens.csv \
		--advertise-address `+bridgeAddress+` --service-cluster-ip-range 10.2.0.0/16 --service-account-issuer test \
		--service-account-key-file account.key --service-account-signing-key-file account.key`))
	launchertest.WaitUntil(t, "the API server answers", func() bool {
		return s.newCommand("kubectl label namespace default pod-security.kubernetes.io/enforce=restricted").Run() == nil
	})
	s.startCommand("controllers", s.newCommand(`exec kube-controller-manager --kubeconfig kubeconfig --leader-elect=false --horizontal-pod-autoscaler-sync-period 1s`))
	return s
}

// listObjects decodes the objects of kind.
func listObjects[T any](s shell, kind string) []T {
	var list struct{ Items []T }
	require.NoError(s, json.Unmarshal([]byte(s.runScript("kubectl get %s --output json", kind)), &list))
	return list.Items
}
