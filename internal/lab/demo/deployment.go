package demo

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
)

const lowLatencyMaxBuffer = 4 * time.Second

// buildDeployment returns a deployment without node addresses. Its cap is ample for a few dozen players.
func buildDeployment(regions, providers []string, stream *stream) *config.Deployment {
	pops := stream.pops
	d := &config.Deployment{
		LadderKbps:    stream.LadderKbps,
		Encoding:      stream.getEncoding(),
		Budget:        config.Budget{CapDollars: 10},
		ISPs:          []string{"other"},
		DeviceClasses: []config.DeviceClass{{Name: "desktop", MaxKbps: slices.Max(stream.LadderKbps)}},
		Pops:          pops,
		Audience:      config.Audience{TrustedProxies: []string{"127.0.0.1/32"}},
	}
	if stream.IsLowLatency {
		d.Player.MaxBuffer = lowLatencyMaxBuffer
	}
	for _, region := range regions {
		d.Regions = append(d.Regions, config.Region{Name: region})
	}
	addNodes := func(count int, template config.Node) {
		for index := range count {
			template.Name = fmt.Sprintf("%s-%d", template.Role, index+1)
			d.Nodes = append(d.Nodes, template)
		}
	}
	addNodes(3, config.Node{Role: config.RoleLedger})
	addNodes(3, config.Node{Role: config.RoleController})
	addNodes(2, config.Node{Role: config.RoleAggregator})
	addNodes(2, config.Node{Role: config.RoleEdge, Regions: regions})
	for _, provider := range providers {
		d.Providers = append(d.Providers, config.Provider{Name: provider, PricePerGB: 0.002, Gate: config.GateSelfRun})
		agent := config.Node{Name: "pop-agent-" + provider, Role: config.RolePopAgent}
		for _, pop := range pops {
			if pop.Provider == provider {
				agent.Pops = append(agent.Pops, pop.Name)
			}
		}
		d.Nodes = append(d.Nodes, agent)
	}
	d.ApplyDefaults()
	return d
}
