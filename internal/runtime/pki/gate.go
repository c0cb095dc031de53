package pki

import (
	"fmt"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate"
)

// ListGateKeys returns the keys that sign the grants of provider's gates: one for each of its accepted tokens. The caller must not change them.
func (s *Store) ListGateKeys(provider string) []gate.Key { return s.current.Load().gateKeys[provider] }

func (s *secrets) deriveGateKeys() map[string][]gate.Key {
	keys := map[string][]gate.Key{}
	for digest, scope := range s.providerScopes {
		keys[scope.Provider] = append(keys[scope.Provider], gate.DeriveKey(digest))
	}
	return keys
}

// FindPop returns the PoP that a gate names, if it is within s.
func (s Scope) FindPop(t *topology.Topology, name string) (topology.PopID, error) {
	pop, found := t.FindPop(name)
	if !found {
		return pop, fmt.Errorf("pop %.100q is not in the deployment", name)
	}
	return pop, s.Check(&t.Deployment.Pops[pop])
}
