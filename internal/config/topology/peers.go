package topology

import "kiwara.example/steer/internal/config"

// WithOutsiders returns a copy of t whose FindPeer also finds outsiders, which have no part in the deployment.
func (t *Topology) WithOutsiders(outsiders []config.Node) *Topology {
	extended := *t
	extended.outsiders = outsiders
	return &extended
}

// FindPeer returns the node or outsider named id, or nil.
func (t *Topology) FindPeer(id NodeID) *Node {
	if node := t.FindNode(id); node != nil {
		return node
	}
	for _, outsider := range t.outsiders {
		if outsider.Name == string(id) {
			return &Node{Node: outsider}
		}
	}
	return nil
}
