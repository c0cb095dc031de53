package settings

import (
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
)

// findRequestedSeats returns the prepaid_seats that an author last gave node, which is one of the nodes of version.
func findRequestedSeats(version *message.Settings, node *config.Node) int {
	for _, requested := range version.GetRequestedSeats() {
		if requested.Edge == node.Name {
			return int(requested.Count)
		}
	}
	return node.PrepaidSeats
}

// RecordRequestedSeats takes the draft's nodes as they were before their prepaid_seats were fitted to the cap.
func (d *Draft) RecordRequestedSeats(unfitted []config.Node) {
	d.next.RequestedSeats = nil
	for index, node := range unfitted {
		if running := d.base.Topology.FindNode(topology.NodeID(node.Name)); running != nil && running.PrepaidSeats == node.PrepaidSeats {
			node.PrepaidSeats = findRequestedSeats(d.base.encoded, &running.Node)
		}
		if node.PrepaidSeats != d.Deployment.Nodes[index].PrepaidSeats {
			d.next.RequestedSeats = append(d.next.RequestedSeats, &message.RequestedSeats{Edge: node.Name, Count: int64(node.PrepaidSeats)})
		}
	}
}

// omitFittedSeats returns a copy of the draft's deployment without the changes of prepaid_seats that only follow the cap.
func (d *Draft) omitFittedSeats() *config.Deployment {
	edited := *d.Deployment
	edited.Nodes = slices.Clone(edited.Nodes)
	for index := range edited.Nodes {
		node := &edited.Nodes[index]
		running := d.base.Topology.FindNode(topology.NodeID(node.Name))
		if running != nil && findRequestedSeats(d.base.encoded, &running.Node) == findRequestedSeats(d.next, node) {
			node.PrepaidSeats = running.PrepaidSeats
		}
	}
	return &edited
}
