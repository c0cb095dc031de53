package config

import (
	"net"
	"slices"
	"strconv"
)

// Roles lists every role.
var Roles = []Role{RoleEdge, RoleAggregator, RoleController, RoleLedger, RolePopAgent}

func (v *validator) validateNodes() {
	nodes := v.root.at("nodes")
	nodes.requireCount(len(v.Nodes), 1, maxNodeCount)
	names := newNameSet("nodes")
	countByRole := map[Role]int{}
	for index, node := range v.Nodes {
		f := nodes.at(index)
		f.at("name").require(nodeNamePattern.MatchString(node.Name),
			"%q is not a valid node name: expected 1 to 63 lower-case letters, digits, dots or hyphens", node.Name)
		names.define(f.at("name"), node.Name, index)
		if f.at("role").require(slices.Contains(Roles, node.Role), "%q is not one of edge, aggregator, controller, ledger, pop-agent", node.Role) {
			countByRole[node.Role]++
			v.validateRoleFields(f, node)
		}
	}
	for _, role := range Roles {
		nodes.require(countByRole[role] > 0, "no node has role %s", role)
	}
	nodes.require(countByRole[RoleLedger] <= maxReplicaCount,
		"%d nodes have role ledger, above the limit of %d", countByRole[RoleLedger], maxReplicaCount)
	replicas := v.root.at("replica_count")
	requireRange(replicas, v.ReplicaCount, 1, maxReplicaCount)
	replicas.require(v.ReplicaCount <= countByRole[RoleController],
		"%d is above the number of nodes with role controller, %d", v.ReplicaCount, countByRole[RoleController])
	v.validateCoverage()
	v.validateAddresses()
}

func (v *validator) validateRoleFields(f field, node Node) {
	isEdge := node.Role == RoleEdge
	isAgent := node.Role == RolePopAgent
	f.at("regions").require(isEdge == (len(node.Regions) > 0), "is required for role edge, and invalid for other roles")
	v.regions.requireAllDefined(f.at("regions"), node.Regions)
	f.at("pops").require(isAgent == (len(node.Pops) > 0), "is required for role pop-agent, and invalid for other roles")
	v.pops.requireAllDefined(f.at("pops"), node.Pops)
	f.at("standby_pops").require(isAgent || len(node.StandbyPops) == 0, "is valid only for role pop-agent")
	v.pops.requireAllDefined(f.at("standby_pops"), node.StandbyPops)
	f.at("prepaid_seats").require(isEdge || node.PrepaidSeats == 0, "is valid only for role edge")
	requireRange(f.at("prepaid_seats"), node.PrepaidSeats, 0, maxViewerCount)
	f.at("pool").require(isEdge || !node.IsPool, "is valid only for role edge")
	f.at("address").require(!node.IsPool || node.Address == "", "is invalid for a pool, to whose edges no node connects")
	f.at("admin_address").require(!node.IsPool || node.AdminAddress == "", "is invalid for a pool; give each of its edges --admin-address")
	f.at("prepaid_seats").require(!node.IsPool || node.PrepaidSeats == 0, "is invalid for a pool, whose edges have no disk")
	f.at("public_address").require(isEdge || isAgent || node.PublicAddress == "", "is valid only for roles edge and pop-agent")
}

// validateCoverage requires an edge for each region, and exactly one pop-agent and at most one standby for each PoP.
func (v *validator) validateCoverage() {
	hasEdge := map[string]bool{}
	agentByPop := map[string]string{}
	standbyByPop := map[string]string{}
	for index, node := range v.Nodes {
		for _, region := range node.Regions {
			hasEdge[region] = true
		}
		for popIndex, pop := range node.Pops {
			v.root.at("nodes", index, "pops", popIndex).require(agentByPop[pop] == "",
				"PoP %q already reports to pop-agent %q", pop, agentByPop[pop])
			agentByPop[pop] = node.Name
		}
		for popIndex, pop := range node.StandbyPops {
			f := v.root.at("nodes", index, "standby_pops", popIndex)
			f.require(agentByPop[pop] != node.Name, "PoP %q is also in this node's pops", pop)
			f.require(standbyByPop[pop] == "", "PoP %q already has the standby %q", pop, standbyByPop[pop])
			standbyByPop[pop] = node.Name
		}
	}
	for index, region := range v.Regions {
		v.root.at("regions", index).require(hasEdge[region.Name], "no edge lists region %q in its regions", region.Name)
	}
	for index, pop := range v.Pops {
		v.root.at("pops", index).require(agentByPop[pop.Name] != "", "no pop-agent lists PoP %q in its pops", pop.Name)
	}
}

func (v *validator) validateAddresses() {
	ownerByAddress := map[string]string{}
	for index, node := range v.Nodes {
		for _, entry := range [][2]string{
			{"address", node.Address}, {"admin_address", node.AdminAddress}, {"public_address", node.PublicAddress},
		} {
			f := v.root.at("nodes", index, entry[0])
			address := entry[1]
			if address == "" {
				continue
			}
			f.require(isHostPort(address), "%q is not host:port with a port from 1 to 65535", address)
			f.require(ownerByAddress[address] == "", "%q is already used by node %q", address, ownerByAddress[address])
			ownerByAddress[address] = node.Name
		}
	}
}

func isHostPort(address string) bool {
	host, portText, err := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	return err == nil && portErr == nil && host != "" && port > 0
}

// RequireAddresses returns an error for each address that a process needs and its node lacks.
func (d *Deployment) RequireAddresses() error {
	root := newRootField()
	for index, node := range d.Nodes {
		f := root.at("nodes", index)
		f.at("address").require(node.Address != "" || node.IsPool, "is required")
		if node.Role == RoleEdge || node.Role == RolePopAgent {
			f.at("public_address").require(node.PublicAddress != "", "is required for role %s", node.Role)
		}
		if node.Role != RoleAggregator && node.Role != RolePopAgent && !node.IsPool {
			f.at("admin_address").require(node.AdminAddress != "", "is required for role %s", node.Role)
		}
	}
	return root.validator.Err()
}
