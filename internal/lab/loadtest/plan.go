package loadtest

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/remote"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

// The entries of a run directory.
const (
	planFile         = "plan.json"
	scenarioFile     = "scenario.yaml"
	deploymentFile   = "deployment.yaml"
	secretsDirectory = "secrets"
	tracesDirectory  = "traces"
)

// Plan says which machine runs which process.
type Plan struct {
	Machines           []MachinePlan `json:"machines"`
	PlayerProcessCount int           `json:"player_process_count"`
	// PopAddresses has one address for each PoP process.
	PopAddresses []string `json:"pop_addresses"`
	// PackagerAddress is served by the first PoP process, in a scenario with shared playlists.
	PackagerAddress string `json:"packager_address,omitempty"`
	remote.Transport
}

// MachinePlan is one machine's part.
type MachinePlan struct {
	Host string `json:"host"`
	// ResultsAddress is where the machine can serve its results after the run.
	ResultsAddress string   `json:"results_address"`
	Nodes          []string `json:"nodes,omitempty"`
	Workers        []Worker `json:"workers,omitempty"`
}

// Worker is one of the plant's processes.
type Worker struct {
	Job   Job `json:"job"`
	Index int `json:"index"`
}

func (w Worker) String() string { return fmt.Sprintf("%s-%d", w.Job, w.Index+1) }

// String returns the host's name followed by those of its processes.
func (m *MachinePlan) String() string {
	names := append([]string{m.Host}, m.Nodes...)
	for _, worker := range m.Workers {
		names = append(names, worker.String())
	}
	return strings.Join(names, " ")
}

// GetIdentity returns the subject of the certificate with which the machine serves its results.
func (m *MachinePlan) GetIdentity() config.Node {
	return config.Node{Name: "machine." + m.Host, Role: "machine", Address: m.ResultsAddress}
}

// PrepareHosts writes the run directory that plays s on hosts, using ports from firstPort upward on each.
func PrepareHosts(directory string, s *scenario.Scenario, hosts []Host, size PlantSize, firstPort int) (*Plan, error) {
	size.Direct = size.Direct && s.Conditions != nil
	if size.PackedShare != 0 && !(size.Direct && size.PackedShare > 0 && size.PackedShare < 1) {
		return nil, fmt.Errorf("the packed share is %v; expected a value between 0 and 1, and otherwise direct players in a scenario with conditions", size.PackedShare)
	}
	fitCluster(s, hosts, size.Transport)
	if err := s.Validate(); err != nil {
		return nil, err
	}
	portCounts := map[string]int{}
	plan, deployment, err := placeProcesses(s, hosts, size.fit(s, hosts), func(hostName string) (string, error) {
		portCounts[hostName]++
		return fmt.Sprintf("%s:%d", hostName, firstPort+portCounts[hostName]-1), nil
	})
	if err != nil {
		return nil, err
	}
	return plan, writeRunDirectory(directory, *s, plan, deployment)
}

func writeRunDirectory(directory string, s scenario.Scenario, plan *Plan, deployment *config.Deployment) error {
	if s.Policy.Name == scenario.PolicyStatic {
		return errors.New("the policy static has no control plane to run; use steer sim")
	}
	if err := deployment.Validate(); err != nil {
		return fmt.Errorf("the generated deployment is invalid: %w", err)
	}
	subjects := slices.Clone(deployment.Nodes)
	for _, machine := range plan.Machines {
		subjects = append(subjects, machine.GetIdentity())
	}
	secrets := filepath.Join(directory, secretsDirectory)
	if err := pki.Create(secrets, subjects); err != nil {
		return err
	}
	if _, err := pki.CreateProviderTokens(secrets, deployment.Providers); err != nil {
		return err
	}
	if s.Player.TraceDirectory != "" {
		if err := os.CopyFS(filepath.Join(directory, tracesDirectory), os.DirFS(s.Player.TraceDirectory)); err != nil {
			return err
		}
		s.Player.TraceDirectory = tracesDirectory
	}
	scenarioData, scenarioErr := s.Marshal()
	deploymentData, deploymentErr := deployment.Marshal()
	return errors.Join(scenarioErr, deploymentErr,
		os.WriteFile(filepath.Join(directory, scenarioFile), scenarioData, 0o644),
		os.WriteFile(filepath.Join(directory, deploymentFile), deploymentData, 0o644),
		writeJSON(filepath.Join(directory, planFile), plan))
}

// Run is the content of a run directory.
type Run struct {
	Directory string
	Plan      Plan
	Scenario  *scenario.Scenario
	nodes     []config.Node
}

// LoadRun reads a run directory.
func LoadRun(directory string) (run *Run, err error) {
	run = &Run{Directory: directory}
	if err := readJSON(filepath.Join(directory, planFile), &run.Plan); err != nil {
		return nil, err
	}
	run.Scenario, err = scenario.Load(filepath.Join(directory, scenarioFile))
	if err != nil {
		return nil, err
	}
	deployment, err := config.Load(filepath.Join(directory, deploymentFile))
	if err != nil {
		return nil, err
	}
	run.nodes = deployment.Nodes
	return run, nil
}

// BuildDeployment returns the deployment for a run whose scenario time 0 is start.
func (r *Run) BuildDeployment(start time.Time) *config.Deployment {
	deployment := r.Scenario.BuildDeployment(start.UTC())
	deployment.Nodes = r.nodes
	if r.Plan.PackagerAddress != "" {
		remote.SetPackagerAddress(deployment, r.Plan.PackagerAddress)
	}
	return deployment
}

// GetSecretsDirectory returns the directory of the run's certificates, tokens and keys.
func (r *Run) GetSecretsDirectory() string { return filepath.Join(r.Directory, secretsDirectory) }

// writeJSON is atomic, so that a power loss cannot leave a machine without its record.
func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(vfs.Default, path, append(data, '\n'))
}

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
