package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config"
)

const (
	viewersPerEdge       = 500_000
	viewersPerAggregator = 2_000_000
	popsPerAgent         = 50
	minAgentsPerRegion   = 3
	// replicasPerController is the number of shard replicas that one controller hosts by default.
	replicasPerController = 60
	// largeSiteNodeCount is the number of a role's nodes per site from which its layout prepares for many failures at
	// once. With fewer, one node more or less in a site would unbalance a layout that uses every site for everything.
	largeSiteNodeCount = 3
)

// Cluster is the size of the control plane. A zero field is derived from the audience and the topology.
type Cluster struct {
	Edges       int `yaml:"edges,omitempty"`
	Aggregators int `yaml:"aggregators,omitempty"`
	Controllers int `yaml:"controllers,omitempty"`
	Ledgers     int `yaml:"ledgers,omitempty"`
	PopAgents   int `yaml:"pop_agents,omitempty"`
	// Replicas is the number of controllers that replicate each shard.
	Replicas int `yaml:"replicas,omitempty"`
	Shards   int `yaml:"shards,omitempty"`
	// Sites are the failure domains. The nodes of each role are assigned to them in turn.
	Sites []string `yaml:"sites,omitempty,flow"`
	// HasStandbyEdges makes each edge also serve the region before its first one. That region's load balancer uses it only while
	// all edges of the region are down. It is off because it doubles the batches; turn it on if a region's edges can fail together.
	// See journal/site-in-outage.md.
	HasStandbyEdges bool `yaml:"standby_edges,omitempty"`
	// CPUTimeFactors charges that multiple of a role's real CPU time to virtual time, which shows the rounds that outlast a
	// timeout. It is off because a seed then no longer reproduces a run; turn it on to test scale. See journal/cpu-time.md.
	CPUTimeFactors map[config.Role]float64 `yaml:"cpu_time_factors,omitempty,flow"`
}

// ResolveCluster returns s.Cluster with its zero fields derived.
func (s *Scenario) ResolveCluster() Cluster {
	c := s.Cluster
	t := &s.Topology
	viewers := s.Audience.PeakViewers
	popCount := t.Regions * t.CountPopsPerRegion()
	c.Edges = cmp.Or(c.Edges, max(4, numeric.DivideRoundingUp(viewers, viewersPerEdge)))
	c.Aggregators = cmp.Or(c.Aggregators, max(2, numeric.DivideRoundingUp(viewers, viewersPerAggregator)))
	c.PopAgents = cmp.Or(c.PopAgents, min(popCount, max(3, numeric.DivideRoundingUp(popCount, popsPerAgent))))
	c.Shards = cmp.Or(c.Shards, min(t.Regions*5/2, t.Regions*t.countMaxShardsPerRegion()))
	c.Replicas = cmp.Or(c.Replicas, min(3, cmp.Or(c.Controllers, 3)))
	c.Controllers = cmp.Or(c.Controllers, max(c.Replicas, numeric.DivideRoundingUp(c.Shards*c.Replicas, replicasPerController)))
	c.Ledgers = cmp.Or(c.Ledgers, c.Replicas)
	if len(c.Sites) == 0 {
		c.Sites = []string{"site-a", "site-b", "site-c"}
	}
	return c
}

func (c Cluster) countNodes(role config.Role) int {
	return map[config.Role]int{
		config.RoleEdge: c.Edges, config.RoleAggregator: c.Aggregators, config.RoleController: c.Controllers,
		config.RoleLedger: c.Ledgers, config.RolePopAgent: c.PopAgents,
	}[role]
}

func (s *Scenario) buildNodes(cluster Cluster) []config.Node {
	var all []config.Node
	for _, role := range config.Roles {
		nodes := make([]config.Node, cluster.countNodes(role))
		for index := range nodes {
			nodes[index] = config.Node{Name: fmt.Sprintf("%s-%d", role, index+1), Role: role, Site: cluster.Sites[index%len(cluster.Sites)]}
		}
		siteCount := len(cluster.Sites)
		isLarge := len(nodes) >= largeSiteNodeCount*siteCount
		switch role {
		case config.RoleEdge:
			s.assignRegions(nodes, siteCount, isLarge)
		case config.RolePopAgent:
			s.assignPops(nodes, siteCount, s.listFirstAgents(len(nodes), all, isLarge))
		}
		if isLarge {
			shuffleWithinSites(nodes, siteCount)
		}
		all = append(all, nodes...)
	}
	if cluster.HasStandbyEdges {
		s.addStandbyRegions(all)
	}
	return all
}

func (s *Scenario) addStandbyRegions(nodes []config.Node) {
	for index := range nodes {
		node := &nodes[index]
		for region := range s.Topology.Regions {
			isNext := len(node.Regions) > 0 && node.Regions[0] == FormatRegion((region+1)%s.Topology.Regions)
			if isNext && !slices.Contains(node.Regions, FormatRegion(region)) {
				node.Regions = append(node.Regions, FormatRegion(region))
			}
		}
	}
}

// shuffleWithinSites permutes the duties of each site's nodes. The sites are assigned alike, so a fault that hits the
// same positions in all of them, such as every tenth machine, would otherwise hit the nodes that back each other up.
func shuffleWithinSites(nodes []config.Node, siteCount int) {
	random := rand.New(rand.NewPCG(uint64(len(nodes)), uint64(siteCount)))
	for index := siteCount; index < len(nodes); index++ {
		a := &nodes[index]
		b := &nodes[index-siteCount*random.IntN(index/siteCount+1)]
		*a, *b = *b, *a
		a.Name, b.Name = b.Name, a.Name
	}
}

// countRegionEdges gives each region enough edges that none carries over 2/3 of the mean load for that region, and at
// least two. With usesAllSites, a region has equally many edges in each site, and each may carry the whole mean load,
// which keeps a large region's edges few. With many edges for each region, no edge serves two.
func countRegionEdges(weights []float64, edgeCount, siteCount int, usesAllSites bool) []int {
	counts := make([]int, len(weights))
	if edgeCount%siteCount == 0 && edgeCount >= largeSiteNodeCount*siteCount*len(weights) {
		loads := slices.Repeat([]float64{math.Inf(1)}, len(weights))
		for range edgeCount / siteCount {
			busiest := slices.Index(loads, slices.Max(loads))
			counts[busiest] += siteCount
			loads[busiest] = weights[busiest] / float64(counts[busiest])
		}
		return counts
	}
	for region, weight := range weights {
		count := max(2, int(math.Ceil(1.5*weight*float64(edgeCount))))
		if usesAllSites {
			count = siteCount * int(math.Ceil(weight*float64(edgeCount)/float64(siteCount)))
		}
		counts[region] = min(count, edgeCount)
	}
	return counts
}

// assignRegions prefers a site that the region does not use yet, then the lowest load.
func (s *Scenario) assignRegions(edges []config.Node, siteCount int, usesAllSites bool) {
	loads := make([]float64, len(edges))
	weights := s.Topology.ComputeRegionWeights()
	for region, edgeCount := range countRegionEdges(weights, len(edges), siteCount, usesAllSites) {
		candidates := make([]int, len(edges))
		usedSites := map[string]int{}
		for index := range candidates {
			candidates[index] = index
		}
		for range edgeCount {
			selected := slices.MinFunc(candidates, func(a, b int) int {
				return cmp.Or(usedSites[edges[a].Site]-usedSites[edges[b].Site], cmp.Compare(loads[a], loads[b]))
			})
			candidates = slices.DeleteFunc(candidates, func(index int) bool { return index == selected })
			if site := edges[selected].Site; usesAllSites || usedSites[site] == 0 {
				usedSites[site]++
			}
			loads[selected] += weights[region] / float64(edgeCount)
			edges[selected].Regions = append(edges[selected].Regions, FormatRegion(region))
		}
	}
}

// listFirstAgents returns the index of each region's first pop-agent. An agent's load follows the edges that ask it for
// tokens, so where many regions share many agents, a region with more edges has its agents more to itself.
func (s *Scenario) listFirstAgents(agentCount int, nodes []config.Node, isLarge bool) []int {
	edgeCounts := map[string]int{}
	totalCount := 0
	for _, node := range nodes {
		for _, region := range node.Regions {
			edgeCounts[region]++
			totalCount++
		}
	}
	firstAgents := make([]int, s.Topology.Regions)
	earlierCount := 0
	for region := 1; region < len(firstAgents); region++ {
		firstAgents[region] = region * agentCount / len(firstAgents)
		earlierCount += edgeCounts[FormatRegion(region-1)]
		if isLarge && agentCount <= len(firstAgents) {
			// A longer step would leave an agent without PoPs.
			maxStep := min(minAgentsPerRegion, s.Topology.CountPopsPerRegion())
			firstAgents[region] = min(earlierCount*agentCount/totalCount, firstAgents[region-1]+maxStep)
		}
	}
	return firstAgents
}

// assignPops spreads each region's PoPs over a few consecutive agents, so that no agent holds a whole region and
// each has few regions. A PoP's standby is the next of its region's agents that is in another site.
func (s *Scenario) assignPops(agents []config.Node, siteCount int, firstAgents []int) {
	regionCount := s.Topology.Regions
	popsPerRegion := s.Topology.CountPopsPerRegion()
	agentsPerRegion := max(minAgentsPerRegion, numeric.DivideRoundingUp(len(agents), regionCount))
	for index, pop := range s.ListPops() {
		findAgent := func(position int) *config.Node {
			return &agents[(firstAgents[pop.Region]+position%agentsPerRegion)%len(agents)]
		}
		agent := findAgent(index % popsPerRegion)
		agent.Pops = append(agent.Pops, pop.Name)
		for offset := 1; offset < agentsPerRegion; offset++ {
			if standby := findAgent(index%popsPerRegion + offset); standby != agent && (standby.Site != agent.Site || siteCount == 1) {
				standby.StandbyPops = append(standby.StandbyPops, pop.Name)
				break
			}
		}
	}
}
