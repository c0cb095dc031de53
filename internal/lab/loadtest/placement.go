package loadtest

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/sim/remote"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// playerProcessesPerPopProcess is the default ratio between the plant's two kinds of process.
const playerProcessesPerPopProcess = 12

// PlantSize is the number of the plant's processes. Zero means one for each core of the plant's hosts, or as many as the
// connections of direct players need.
type PlantSize struct {
	PlayerProcessCount, PopProcessCount int
	remote.Transport
}

// AddressFunc returns an unused address on the host with the given name.
type AddressFunc func(hostName string) (string, error)

// countDedicated returns the number of hosts that accept job alone, and their cores.
func countDedicated(hosts []Host, job Job) (hostCount, coreCount int) {
	for _, host := range hosts {
		if slices.Equal(host.Jobs, []Job{job}) {
			hostCount++
			coreCount += host.CoreCount
		}
	}
	return hostCount, coreCount
}

// fitCluster completes s.Cluster so that it uses the sites of hosts and leaves no control-plane host idle.
func fitCluster(s *scenario.Scenario, hosts []Host, transport remote.Transport) {
	c := &s.Cluster
	controlHostCount := 0
	c.Sites = nil
	for _, host := range hosts {
		if slices.ContainsFunc(host.Jobs, func(job Job) bool { return slices.Contains(controlJobs, job) }) {
			controlHostCount++
			if !slices.Contains(c.Sites, host.Site) {
				c.Sites = append(c.Sites, host.Site)
			}
		}
	}
	if transport.Direct && c.Edges == 0 {
		connected := *s
		connected.Audience.PeakViewers -= transport.CountPackedViewers(s)
		c.Edges = max(s.ResolveCluster().Edges, countDirectEdges(connected))
	}
	for role, count := range map[config.Role]*int{
		config.RoleEdge: &c.Edges, config.RoleAggregator: &c.Aggregators, config.RoleController: &c.Controllers,
		config.RoleLedger: &c.Ledgers, config.RolePopAgent: &c.PopAgents,
	} {
		dedicatedCount, _ := countDedicated(hosts, Job(role))
		*count = cmp.Or(*count, dedicatedCount)
	}
	isEdgeCountFree := c.Edges == 0
	*c = s.ResolveCluster()
	if isEdgeCountFree {
		c.Edges = max(c.Edges, controlHostCount-c.Aggregators-c.Controllers-c.Ledgers-c.PopAgents)
	}
}

func (size PlantSize) fit(s *scenario.Scenario, hosts []Host) PlantSize {
	if size.Direct {
		suggestedCount, _ := size.SuggestProcessCounts(s)
		size.PlayerProcessCount = cmp.Or(size.PlayerProcessCount, suggestedCount) + size.CountPackedProcesses(s)
	}
	coreCount := 0
	for _, host := range hosts {
		if slices.Contains(host.Jobs, JobPlayers) || slices.Contains(host.Jobs, JobPops) {
			coreCount += host.CoreCount
		}
	}
	_, dedicatedCoreCount := countDedicated(hosts, JobPops)
	size.PopProcessCount = cmp.Or(size.PopProcessCount, dedicatedCoreCount, 1+coreCount/(playerProcessesPerPopProcess+1))
	size.PlayerProcessCount = cmp.Or(size.PlayerProcessCount, max(1, coreCount-size.PopProcessCount))
	return size
}

// placer assigns processes to hosts.
type placer struct {
	hosts []Host
	// jobCounts and processCounts are parallel to hosts.
	jobCounts     []map[Job]int
	processCounts []int
}

// selectHost returns the index of a host that accepts job. It prefers site, then a host without a replica of the same
// role, then the fewest processes per core.
func (p *placer) selectHost(job Job, site string) int {
	rank := func(index int) [3]float64 {
		var mismatch, replicaCount float64
		if site != "" && p.hosts[index].Site != site {
			mismatch = 1
		}
		if job == Job(config.RoleLedger) || job == Job(config.RoleController) {
			replicaCount = float64(p.jobCounts[index][job])
		}
		return [3]float64{mismatch, replicaCount, float64(p.processCounts[index]+1) / float64(p.hosts[index].CoreCount)}
	}
	var candidates []int
	for index, host := range p.hosts {
		if slices.Contains(host.Jobs, job) {
			candidates = append(candidates, index)
		}
	}
	selected := slices.MinFunc(candidates, func(a, b int) int {
		rankA := rank(a)
		rankB := rank(b)
		return slices.Compare(rankA[:], rankB[:])
	})
	p.jobCounts[selected][job]++
	p.processCounts[selected]++
	return selected
}

// placeProcesses returns the plan and the deployment, with origin 0, that run s on hosts.
func placeProcesses(s *scenario.Scenario, hosts []Host, size PlantSize, allocate AddressFunc) (plan *Plan, deployment *config.Deployment, err error) {
	plan = &Plan{Machines: make([]MachinePlan, len(hosts)), PlayerProcessCount: size.PlayerProcessCount, Transport: size.Transport}
	p := placer{hosts: hosts, jobCounts: make([]map[Job]int, len(hosts)), processCounts: make([]int, len(hosts))}
	for index, host := range hosts {
		p.jobCounts[index] = map[Job]int{}
		plan.Machines[index].Host = host.Name
		plan.Machines[index].ResultsAddress, err = allocate(host.Name)
		if err != nil {
			return nil, nil, err
		}
	}
	deployment = s.BuildDeployment(time.Unix(0, 0).UTC())
	for _, job := range controlJobs {
		for nodeIndex := range deployment.Nodes {
			node := &deployment.Nodes[nodeIndex]
			if Job(node.Role) != job {
				continue
			}
			index := p.selectHost(job, node.Site)
			if hosts[index].Site != "" {
				node.Site = hosts[index].Site
			}
			plan.Machines[index].Nodes = append(plan.Machines[index].Nodes, node.Name)
			if err := launcher.AssignAddresses(node, func() (string, error) { return allocate(hosts[index].Name) }); err != nil {
				return nil, nil, err
			}
		}
	}
	for process := range size.PopProcessCount {
		machine := &plan.Machines[p.selectHost(JobPops, "")]
		address, err := allocate(machine.Host)
		if err == nil && process == 0 && s.GetConditions().SharedPlaylists {
			plan.PackagerAddress, err = allocate(machine.Host)
		}
		if err != nil {
			return nil, nil, err
		}
		machine.Workers = append(machine.Workers, Worker{JobPops, process})
		plan.PopAddresses = append(plan.PopAddresses, address)
	}
	for process := range size.PlayerProcessCount {
		machine := &plan.Machines[p.selectHost(JobPlayers, "")]
		machine.Workers = append(machine.Workers, Worker{JobPlayers, process})
	}
	return plan, deployment, nil
}
