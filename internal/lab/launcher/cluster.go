// Package launcher runs the nodes of a deployment as child processes, and injects faults into them.
package launcher

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/supervision"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/storage/vfs"
)

const pollInterval = 50 * time.Millisecond

// NodeProcess is one start of a node.
type NodeProcess = Process[supervision.NodeStatus]

// Options configure a Cluster.
type Options struct {
	// Binary is the path of the steer executable.
	Binary string
	// Directory receives deployment.yaml and each node's data directory.
	Directory string
	// SecretsDirectory and LogDirectory default to subdirectories of Directory.
	SecretsDirectory, LogDirectory string
	// Instructions are the first that each process receives.
	Instructions supervision.Instructions
	// Arguments are added to the command line of each node of a role, and Environment to that of all.
	Arguments   map[config.Role][]string
	Environment []string
}

// Cluster is the part of a deployment that runs on this machine. Its methods are safe for concurrent use.
type Cluster struct {
	Options
	// Ports holds the reservations of the nodes' addresses until Close.
	Ports Ports

	mutex      sync.Mutex
	deployment *config.Deployment
	processes  map[string]*NodeProcess
	faults     map[string]supervision.Faults
}

// NewCluster returns a cluster with no deployment and no process.
func NewCluster(options Options) *Cluster {
	if options.SecretsDirectory == "" {
		options.SecretsDirectory = filepath.Join(options.Directory, "secrets")
	}
	if options.LogDirectory == "" {
		options.LogDirectory = filepath.Join(options.Directory, "logs")
	}
	return &Cluster{Options: options, processes: map[string]*NodeProcess{}, faults: map[string]supervision.Faults{}}
}

// StartLocal runs all of a new deployment on this machine. It sets the nodes' missing addresses in deployment to
// free ports, creates the secrets, bootstraps and starts every node but the pools, and waits until every Raft group has a leader.
func StartLocal(ctx context.Context, options Options, deployment *config.Deployment) (_ *Cluster, err error) {
	c := NewCluster(options)
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	for index := range deployment.Nodes {
		if err := AssignAddresses(&deployment.Nodes[index], c.Ports.Reserve); err != nil {
			return nil, err
		}
	}
	_, providerErr := pki.CreateProviderTokens(c.SecretsDirectory, deployment.Providers)
	if err := errors.Join(pki.Create(c.SecretsDirectory, deployment.Nodes), providerErr, c.SetDeployment(deployment)); err != nil {
		return nil, err
	}
	for _, node := range deployment.Nodes {
		if node.IsPool {
			continue
		}
		if err := c.Bootstrap(node.Name); err != nil {
			return nil, err
		}
		if err := c.Start(node.Name); err != nil {
			return nil, err
		}
	}
	return c, c.WaitForLeaders(ctx)
}

// GetDeploymentPath returns the file that the nodes read when they start.
func (c *Cluster) GetDeploymentPath() string { return filepath.Join(c.Directory, "deployment.yaml") }

// GetDataDirectory returns the data directory of the node named name.
func (c *Cluster) GetDataDirectory(name string) string {
	return filepath.Join(c.Directory, "data", name)
}

// SetDeployment writes the deployment file. Running nodes do not read it again.
func (c *Cluster) SetDeployment(deployment *config.Deployment) error {
	data, err := deployment.Marshal()
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deployment = deployment
	return errors.Join(os.MkdirAll(c.Directory, 0o755), os.WriteFile(c.GetDeploymentPath(), data, 0o644))
}

// Bootstrap creates the store of a controller or ledger of a new deployment.
func (c *Cluster) Bootstrap(name string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return node.Bootstrap(c.deployment, topology.NodeID(name), vfs.Default, c.GetDataDirectory(name))
}

// Start starts the node named name, which must not be running, with the faults that were last set for it.
func (c *Cluster) Start(name string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.deployment.Nodes, func(node config.Node) bool { return node.Name == name })
	if index < 0 {
		return fmt.Errorf("the deployment has no node named %q", name)
	}
	return c.startProcess(name, c.deployment.Nodes[index].Role, "--name", name, "--data", c.GetDataDirectory(name))
}

// Member is a process of a pool.
type Member struct {
	*NodeProcess
	Name, AdminAddress, PublicAddress string
}

// StartMember starts an edge of pool that listens on publicAddress, or on a free port if that is "".
func (c *Cluster) StartMember(pool, instance, publicAddress string) (member Member, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	addresses := config.Node{Role: config.RoleEdge, PublicAddress: publicAddress}
	member.Name, err = config.BuildMemberName(pool, instance)
	if err := errors.Join(err, AssignAddresses(&addresses, c.Ports.Reserve)); err != nil {
		return member, err
	}
	member.AdminAddress, member.PublicAddress = addresses.AdminAddress, addresses.PublicAddress
	err = c.startProcess(member.Name, config.RoleEdge,
		"--pool", pool, "--name", instance, "--admin-address", member.AdminAddress, "--public-listen", member.PublicAddress)
	member.NodeProcess = c.processes[member.Name]
	return member, err
}

// startProcess requires c.mutex.
func (c *Cluster) startProcess(name string, nodeRole config.Role, arguments ...string) error {
	if previous := c.processes[name]; previous != nil && !previous.HasExited() {
		return fmt.Errorf("%s is already running", name)
	}
	instructions := c.Instructions
	instructions.Faults = c.faults[name]
	process, err := StartProcess[supervision.NodeStatus](Command{
		Binary: c.Binary, Environment: c.Environment, Instructions: instructions, LogPath: filepath.Join(c.LogDirectory, name+".log"),
		Arguments: slices.Concat([]string{string(nodeRole), "--deployment", c.GetDeploymentPath(), "--secrets", c.SecretsDirectory}, arguments, c.Arguments[nodeRole]),
	})
	if err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	c.processes[name] = process
	return nil
}

// GetProcess returns the latest start of the node named name, or nil. Use it to kill, pause or terminate the node.
func (c *Cluster) GetProcess(name string) *NodeProcess {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[name]
}

// ListProcesses returns the latest start of each node, by name.
func (c *Cluster) ListProcesses() map[string]*NodeProcess {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.processes)
}

// SetFaults replaces the partition and clock skew of the node named name. They outlast its restarts.
func (c *Cluster) SetFaults(name string, faults supervision.Faults) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.faults[name] = faults
	if process := c.processes[name]; process != nil {
		process.SetFaults(faults)
	}
}

// ListLeaders returns, for each Raft group of nodeRole, a running node whose latest report says that it leads.
func (c *Cluster) ListLeaders(nodeRole config.Role) map[topology.ShardID]string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	leaders := map[topology.ShardID]string{}
	for _, node := range c.deployment.Nodes {
		if process := c.processes[node.Name]; node.Role == nodeRole && process != nil && !process.HasExited() && process.GetReport() != nil {
			for _, group := range process.GetReport().Status.LedGroups {
				leaders[group] = node.Name
			}
		}
	}
	return leaders
}

// WaitForLeaders waits until the ledger and every shard have a leader on this machine. It fails if a node exits
// with an error status meanwhile.
func (c *Cluster) WaitForLeaders(ctx context.Context) error {
	c.mutex.Lock()
	shardCount := len(topology.New(c.deployment).Shards)
	c.mutex.Unlock()
	for len(c.ListLeaders(config.RoleLedger)) == 0 || len(c.ListLeaders(config.RoleController)) < shardCount {
		for name, process := range c.ListProcesses() {
			if process.HasFailed() {
				return fmt.Errorf("%s: %w", name, process.Wait())
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for leaders: %w", ctx.Err())
		case <-time.After(pollInterval):
		}
	}
	return nil
}

// Terminate stops the running nodes of roles gracefully, and returns the errors of those that did not exit with
// status 0.
func (c *Cluster) Terminate(roles ...config.Role) (err error) {
	results := make(chan error)
	count := 0
	c.mutex.Lock()
	for name, process := range c.processes {
		entry, _ := config.SplitMemberName(name)
		hasRole := func(node config.Node) bool { return node.Name == entry && slices.Contains(roles, node.Role) }
		if slices.ContainsFunc(c.deployment.Nodes, hasRole) && !process.HasExited() {
			count++
			go func() { results <- process.Terminate() }()
		}
	}
	c.mutex.Unlock()
	for range count {
		err = errors.Join(err, <-results)
	}
	return err
}

// Close kills all nodes and releases their ports.
func (c *Cluster) Close() {
	for _, process := range c.ListProcesses() {
		process.Kill()
	}
	c.Ports.Close()
}
