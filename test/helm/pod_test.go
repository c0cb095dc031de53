//go:build extended

package helm

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kiwara.example/steer/internal/lab/require"
)

type metadata struct {
	Name   string
	Labels map[string]string
}

// pod has the fields of a Kubernetes pod that the test obeys.
type pod struct {
	Metadata metadata
	Spec     struct {
		Hostname, Subdomain        string
		InitContainers, Containers []container
		Volumes                    []volume
		SecurityContext            struct{ RunAsUser int }
	}
	address, root string
	kill          func()
}

type container struct {
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct{ FieldRef struct{ FieldPath string } }
	}
	VolumeMounts []struct{ Name, MountPath string }
	Ports        []struct {
		Name          string
		ContainerPort int
	}
	ReadinessProbe struct {
		HTTPGet struct{ Scheme, Port, Path string }
	}
}

type volume struct {
	Name      string
	ConfigMap *struct{ Name string }
	Secret    *struct {
		SecretName string
		Items      []struct{ Key, Path string }
	}
}

// dataObject is a Secret if Value is []byte, or a ConfigMap if it is string.
type dataObject[Value any] struct {
	Metadata metadata
	Data     map[string]Value
}

func findData[Value any](objects []dataObject[Value], name string) map[string]Value {
	return objects[slices.IndexFunc(objects, func(object dataObject[Value]) bool { return object.Metadata.Name == name })].Data
}

// preparePods gives each pod a network namespace, its DNS name, and a root directory with only the binary and its volumes.
func (s shell) preparePods(pods []*pod) {
	secrets, configMaps := listObjects[dataObject[[]byte]](s, "secrets"), listObjects[dataObject[string]](s, "configmaps")
	for index, p := range pods {
		p.address, p.root = fmt.Sprintf("10.1.1.%d", index+1), filepath.Join(s.directory, "pods", p.Metadata.Name)
		s.runScript(`
			ip netns add %[1]s; ip link add pod%[2]d type veth peer eth0 netns %[1]s; ip link set pod%[2]d master pods up
			ip -n %[1]s address add %[3]s/16 dev eth0; ip -n %[1]s link set eth0 up; ip -n %[1]s link set lo up
			echo %[3]s %[4]s.%[5]s.default.svc >>hosts
			mkdir --parents %[6]s/etc; ln steer %[6]s/steer; ln hosts %[6]s/etc/hosts`, p.Metadata.Name, index, p.address, p.Spec.Hostname, p.Spec.Subdomain, p.root)
		for _, mount := range p.Spec.Containers[0].VolumeMounts {
			directory := filepath.Join(p.root, mount.MountPath)
			require.NoError(s, os.MkdirAll(directory, 0o755))
			writeFile := func(name string, content []byte) {
				require.NoError(s, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o755))
				require.NoError(s, os.WriteFile(filepath.Join(directory, name), content, 0o444))
			}
			switch source := p.Spec.Volumes[slices.IndexFunc(p.Spec.Volumes, func(v volume) bool { return v.Name == mount.Name })]; {
			case source.ConfigMap != nil:
				for name, content := range findData(configMaps, source.ConfigMap.Name) {
					writeFile(name, []byte(content))
				}
			case source.Secret == nil:
				require.NoError(s, os.Chown(directory, p.Spec.SecurityContext.RunAsUser, 0))
			case source.Secret.Items == nil:
				for name, content := range findData(secrets, source.Secret.SecretName) {
					writeFile(name, content)
				}
			default:
				for _, item := range source.Secret.Items {
					content, found := findData(secrets, source.Secret.SecretName)[item.Key]
					if !found {
						s.Fatalf("%s mounts the key %s, which the Secret lacks", p.Metadata.Name, item.Key)
					}
					writeFile(item.Path, content)
				}
			}
		}
	}
}

func (p *pod) newCommand(c container) *exec.Cmd {
	arguments := []string{"netns", "exec", p.Metadata.Name, "chroot", fmt.Sprintf("--userspec=%d:%[1]d", p.Spec.SecurityContext.RunAsUser), p.root, "/steer"}
	command := exec.Command("ip", append(arguments, c.Args...)...)
	command.Env = []string{"PATH=" + os.Getenv("PATH")}
	for _, variable := range c.Env {
		value := map[string]string{"": variable.Value, "metadata.name": p.Metadata.Name, "status.podIP": p.address}[variable.ValueFrom.FieldRef.FieldPath]
		command.Env = append(command.Env, variable.Name+"="+value)
		for index, argument := range command.Args {
			command.Args[index] = strings.ReplaceAll(argument, "$("+variable.Name+")", value)
		}
	}
	return command
}

func (s shell) startPod(p *pod) {
	for _, c := range p.Spec.InitContainers {
		if output, err := p.newCommand(c).CombinedOutput(); err != nil {
			s.Fatalf("the init container of %s: %v\n%s", p.Metadata.Name, err, output)
		}
	}
	p.kill = s.startCommand(p.Metadata.Name, p.newCommand(p.Spec.Containers[0]))
}

func (p *pod) findAddress(portName string) string {
	for _, port := range p.Spec.Containers[0].Ports {
		if port.Name == portName {
			return fmt.Sprintf("%s:%d", p.address, port.ContainerPort)
		}
	}
	return ""
}

// probeClient verifies no certificate, like the kubelet.
var probeClient = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

func (p *pod) isReady() bool {
	probe := p.Spec.Containers[0].ReadinessProbe.HTTPGet
	response, err := probeClient.Get(strings.ToLower(probe.Scheme) + "://" + p.findAddress(probe.Port) + probe.Path)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}
