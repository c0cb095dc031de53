package engine

import "kiwara.example/steer/internal/config"

// ConvertEdgesToPools is an Options.EditDeployment. Every start of an edge's process is then a new member with an empty disk.
func ConvertEdgesToPools(deployment *config.Deployment) {
	for index := range deployment.Nodes {
		if configured := &deployment.Nodes[index]; configured.Role == config.RoleEdge {
			configured.IsPool = true
		}
	}
}
