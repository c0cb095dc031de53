// Package topology is the indexed, immutable form of a deployment: identifiers, prices and placement.
package topology

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/money"
)

type (
	// NodeID is a node's name.
	NodeID string
	// RegionID indexes Topology.Regions.
	RegionID uint16
	// PopID indexes Topology.Pops.
	PopID uint16
	// ShardID indexes Topology.Shards.
	ShardID uint32
)

// NoPop is the absence of a path.
const NoPop PopID = math.MaxUint16

// Topology is derived from one version of a deployment. Identifiers keep their meaning in later versions.
type Topology struct {
	Deployment *config.Deployment
	Channels   []Channel
	Windows    BudgetWindows
	Regions    []Region
	Pops       []Pop
	Shards     []Shard
	// Processes is Deployment.Nodes, unless the topology is from WithMembers.
	Processes []config.Node
	// LowestPrice is the price of the cheapest PoP.
	LowestPrice money.Price
	// LowestKbps and TopKbps bound the ladders of all channels.
	LowestKbps, TopKbps uint32

	nodes        map[NodeID]*Node
	outsiders    []config.Node
	nodesByRole  map[config.Role][]NodeID
	regionByName map[string]RegionID
	popByName    map[string]PopID
}

// Region is a group of cohorts that share their candidate PoPs.
type Region struct {
	Name string
	// Pops are the PoPs that the region's cohorts may use, in ascending order.
	Pops   []PopID
	Shards []ShardID
	// Edges names a pool once, whatever its members are, unless the topology is from WithMembers.
	Edges []NodeID
	// HasSharedPlaylists is that of any of Pops.
	HasSharedPlaylists bool
}

// Pop is a delivery path.
type Pop struct {
	Name string
	// Provider indexes Deployment.Providers.
	Provider     int
	Region       RegionID
	Premium      bool
	Price        money.Price
	RequestPrice money.RequestPrice
	Gate         config.Gate
	// HasSharedPlaylists means that a player without the module gets the playlists of its ceiling group.
	HasSharedPlaylists bool
	// MaxKbps is the PoP's part of its provider's maximum rate, or 0 for no limit.
	MaxKbps float64
	// IsDeclared means that the deployment file has the PoP's capacity and headroom, so it reports at most its meter.
	IsDeclared bool
	// Agent is the PoP's pop-agent. StandbyAgent gets the same reports, and is empty if the PoP has none.
	Agent, StandbyAgent NodeID
}

// ListAgents returns the pop-agents that p reports to, with the standby last.
func (p *Pop) ListAgents() []NodeID {
	if p.StandbyAgent == "" {
		return []NodeID{p.Agent}
	}
	return []NodeID{p.Agent, p.StandbyAgent}
}

// ReportsTo reports whether agent is p's pop-agent or its standby.
func (p *Pop) ReportsTo(agent NodeID) bool { return agent == p.Agent || agent == p.StandbyAgent }

// Shard is a Raft group that decides for a part of one region's cohorts.
type Shard struct {
	Region RegionID
	// Cohorts is in ascending order; ShardOf gives a cohort's index in it.
	Cohorts []CohortID
	// Replicas are controllers, with the preferred leader first.
	Replicas []NodeID
	// Aggregators are the primary and, if the deployment has one, the hot standby. They are only the first placement:
	// the shard's leader commits a message.Subscription, which then follows the measured load.
	Aggregators []NodeID
}

// Node is one process.
type Node struct {
	config.Node
	// RegionIDs are the regions of an edge.
	RegionIDs []RegionID
	// PopIDs are the PoPs of a pop-agent.
	PopIDs []PopID
	// ShardIDs are the shards that a controller replicates.
	ShardIDs []ShardID
}

// New indexes deployment, which must be valid, have its defaults applied, and not change afterwards.
func New(deployment *config.Deployment) *Topology {
	t := &Topology{
		Deployment:   deployment,
		Processes:    deployment.Nodes,
		Windows:      newBudgetWindows(deployment.Budget),
		Regions:      make([]Region, len(deployment.Regions)),
		nodes:        map[NodeID]*Node{},
		nodesByRole:  map[config.Role][]NodeID{},
		regionByName: map[string]RegionID{},
		popByName:    map[string]PopID{},
	}
	t.indexChannels()
	for index, region := range deployment.Regions {
		t.Regions[index].Name = region.Name
		t.regionByName[region.Name] = RegionID(index)
	}
	t.indexPops()
	t.divideMaxRates()
	t.indexNodes()
	t.placeShards()
	t.placeAggregators()
	return t
}

func (t *Topology) indexPops() {
	providers := t.Deployment.Providers
	localPops := map[string][]PopID{}
	t.LowestPrice = math.MaxInt64
	for index, pop := range t.Deployment.Pops {
		provider := slices.IndexFunc(providers, func(p config.Provider) bool { return p.Name == pop.Provider })
		price := money.Price(money.FromDollars(cmp.Or(pop.PricePerGB, providers[provider].PricePerGB)))
		t.Pops = append(t.Pops, Pop{
			Name: pop.Name, Provider: provider, Region: t.regionByName[pop.Region],
			Premium: providers[provider].Tier == config.TierPremium, Price: price, Gate: providers[provider].Gate,
			IsDeclared: pop.CapacityKbps > 0, HasSharedPlaylists: providers[provider].SharedPlaylists,
			RequestPrice: GetRequestPrice(&providers[provider].Contract),
		})
		t.LowestPrice = min(t.LowestPrice, price)
		t.popByName[pop.Name] = PopID(index)
		localPops[pop.Region] = append(localPops[pop.Region], PopID(index))
	}
	for index, region := range t.Deployment.Regions {
		pops := slices.Clone(localPops[region.Name])
		for _, neighbor := range region.Neighbors {
			pops = append(pops, localPops[neighbor]...)
		}
		slices.Sort(pops)
		t.Regions[index].Pops = slices.Compact(pops)
		t.Regions[index].HasSharedPlaylists = slices.ContainsFunc(t.Regions[index].Pops, func(id PopID) bool { return t.Pops[id].HasSharedPlaylists })
	}
}

func (t *Topology) indexNodes() {
	for _, configured := range t.Deployment.Nodes {
		id := NodeID(configured.Name)
		node := &Node{Node: configured}
		t.nodes[id] = node
		t.nodesByRole[node.Role] = append(t.nodesByRole[node.Role], id)
		for _, name := range node.Regions {
			region := t.regionByName[name]
			node.RegionIDs = append(node.RegionIDs, region)
			t.Regions[region].Edges = append(t.Regions[region].Edges, id)
		}
		for _, name := range node.Pops {
			pop := t.popByName[name]
			node.PopIDs = append(node.PopIDs, pop)
			t.Pops[pop].Agent = id
		}
		for _, name := range node.StandbyPops {
			t.Pops[t.popByName[name]].StandbyAgent = id
		}
	}
}

// FindNode returns the node named id, the pool of which id names a member, or nil.
func (t *Topology) FindNode(id NodeID) *Node {
	if node := t.nodes[id]; node != nil {
		return node
	}
	if pool := t.nodes[id.GetEntry()]; pool != nil && pool.IsPool {
		return pool
	}
	return nil
}

// ListNodes returns the nodes that have role, in the order of the deployment file.
func (t *Topology) ListNodes(role config.Role) []NodeID { return t.nodesByRole[role] }

// ListEdgeRegions returns the regions that edge serves. It is empty for a removed edge.
func (t *Topology) ListEdgeRegions(edge NodeID) []RegionID {
	if node := t.FindNode(edge); node != nil {
		return node.RegionIDs
	}
	return nil
}

// ListEdgePops returns the PoPs that the regions of edge may use, in ascending order.
func (t *Topology) ListEdgePops(edge NodeID) (pops []PopID) {
	for _, region := range t.ListEdgeRegions(edge) {
		pops = append(pops, t.Regions[region].Pops...)
	}
	slices.Sort(pops)
	return slices.Compact(pops)
}

// FindRegion returns the region with the given name.
func (t *Topology) FindRegion(name string) (RegionID, bool) {
	id, found := t.regionByName[name]
	return id, found
}

// FindPop returns the PoP with the given name.
func (t *Topology) FindPop(name string) (PopID, bool) {
	id, found := t.popByName[name]
	return id, found
}
