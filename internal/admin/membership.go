package admin

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"sync"

	"github.com/danielgtaylor/huma/v2"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/runtime/pki"
)

// NodeAddresses are where a deployment file has a node.
type NodeAddresses struct {
	Name         string `json:"name"`
	Address      string `json:"address"`
	AdminAddress string `json:"admin_address"`
}

// ListControllerAddresses returns the addresses of the controllers of deployment.
func ListControllerAddresses(deployment *config.Deployment) (addresses []NodeAddresses) {
	for _, configured := range deployment.Nodes {
		if configured.Role == config.RoleController {
			addresses = append(addresses, NodeAddresses{configured.Name, configured.Address, configured.AdminAddress})
		}
	}
	return addresses
}

// peerAddress is a node's identity, and an address at which it may accept other nodes.
type peerAddress struct {
	identity pki.Identity
	address  string
}

func newPeerAddress(n config.Node) peerAddress { return peerAddress{pki.NewIdentity(n), n.Address} }

// probePeers reports for each of targets whether that node completes a TLS handshake there.
func (s *server) probePeers(ctx context.Context, targets []peerAddress) (isReachable map[peerAddress]bool) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	isReachable = map[peerAddress]bool{}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for index, target := range targets {
		if slices.Contains(targets[:index], target) {
			continue
		}
		probes.Go(func() {
			dialer := tls.Dialer{Config: s.host.Secrets.NewPeerClientConfig(target.identity)}
			if connection, err := dialer.DialContext(ctx, "tcp", target.address); err == nil {
				defer connection.Close()
				mutex.Lock()
				defer mutex.Unlock()
				isReachable[target] = true
			}
		})
	}
	probes.Wait()
	return isReachable
}

// checkMembership returns an error if next would take the majority of its committed voters from a Raft group. The notes name
// the removals that next begins.
func (s *server) checkMembership(ctx context.Context, base, next *settings.Settings) (notes []string, err error) {
	var groups []settings.Group
	s.host.Do(func(_ clock.Millis, n *node.Node) { groups = n.ListCommittedGroups() })
	if err = base.RequireQuorums(next, groups); err == nil {
		err = s.requireReachableQuorums(ctx, base, next, groups)
	}
	if err != nil {
		return nil, huma.Error422UnprocessableEntity(err.Error())
	}
	for _, departing := range next.ListDepartingNodes() {
		if base.Topology.FindNode(topology.NodeID(departing.Name)) != nil {
			notes = append(notes, fmt.Sprintf("the removal of %s is pending until its Raft groups have committed it. Its certificate stays valid "+
				"for replication, and it must keep running while steer status shows removal_pending", departing.Name))
		}
	}
	return notes, nil
}

// requireReachableQuorums checks the groups in which next changes an address, which takes effect at once. It accepts a change
// that leaves a group without a majority no worse off.
func (s *server) requireReachableQuorums(ctx context.Context, base, next *settings.Settings, groups []settings.Group) error {
	listAddresses := func(version *settings.Settings, group settings.Group) (addresses []peerAddress) {
		for _, voter := range group.Voters {
			if found := version.FindReplicaNode(voter); found != nil {
				addresses = append(addresses, newPeerAddress(found.Node))
			}
		}
		return addresses
	}
	var changed []settings.Group
	var targets []peerAddress
	for _, group := range groups {
		if before, after := listAddresses(base, group), listAddresses(next, group); len(group.Voters) > 1 && !slices.Equal(before, after) {
			changed = append(changed, group)
			targets = slices.Concat(targets, before, after)
		}
	}
	isReachable := s.probePeers(ctx, targets)
	for _, group := range changed {
		countReachable := func(version *settings.Settings) int {
			return sliceutil.CountMatches(listAddresses(version, group), func(target peerAddress) bool { return isReachable[target] })
		}
		if count := countReachable(next); 2*count <= len(group.Voters) && count < countReachable(base) {
			return fmt.Errorf("after the change, %d of the %d replicas of %s would answer at their addresses, which is no majority; "+
				"change one address at a time, and start that node at its new address before the next", count, len(group.Voters), group)
		}
	}
	return nil
}

// moveControllers commits the addresses in request of the controllers that answer there, and not at those in the settings, as
// after a restore onto new machines.
func (s *server) moveControllers(ctx context.Context, request ResumeRequest) error {
	current := s.host.GetSettings().Topology
	// moves holds the pairs of an old and a new address.
	var moves []peerAddress
	candidates := slices.DeleteFunc(slices.Clone(request.Controllers), func(candidate NodeAddresses) bool {
		configured := current.FindNode(topology.NodeID(candidate.Name))
		if configured == nil || configured.Role != config.RoleController || configured.Address == candidate.Address {
			return true
		}
		moves = append(moves, newPeerAddress(configured.Node), peerAddress{pki.NewIdentity(configured.Node), candidate.Address})
		return false
	})
	isReachable := s.probePeers(ctx, moves)
	moved := map[string]NodeAddresses{}
	for index, candidate := range candidates {
		if !isReachable[moves[2*index]] && isReachable[moves[2*index+1]] {
			moved[candidate.Name] = candidate
		}
	}
	if len(moved) == 0 {
		return nil
	}
	_, err := s.makeChange(ctx, Change{Author: request.Author, Reason: request.Reason}, func(draft *settings.Draft) error {
		for index := range draft.Deployment.Nodes {
			configured := &draft.Deployment.Nodes[index]
			if addresses, isMoved := moved[configured.Name]; isMoved {
				configured.Address = addresses.Address
				configured.AdminAddress = addresses.AdminAddress
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("commit the controllers' new addresses: %w", err)
	}
	return nil
}
