package demo

import (
	"cmp"
	"net"
	"path/filepath"

	"kiwara.example/steer/deploy/nginx"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
)

func (s *Service) startGates() error {
	for _, origin := range s.Origins {
		if err := s.startGate(origin); err != nil {
			return err
		}
	}
	return nil
}

// startGate writes the nginx configuration of origin, and starts its gate.
func (s *Service) startGate(origin *Origin) error {
	gateAddress, gateErr := s.ports.Reserve()
	mediaAddress, mediaErr := s.ports.Reserve()
	if err := cmp.Or(gateErr, mediaErr); err != nil {
		return err
	}
	_, mediaPort, _ := net.SplitHostPort(mediaAddress)
	const mediaAnchor = "set $steer_stage media;"
	if err := origin.server.writeConfiguration(nginx.PopConfiguration,
		"127.0.0.1:7351", gateAddress, "7352", mediaPort, "alpha-north", origin.Name, mediaAnchor, mediaAnchor+" proxy_pass "+origin.upstreamURL+";"); err != nil {
		return err
	}
	directory := origin.server.directory
	pop, _ := topology.New(s.Deployment).FindPop(origin.Name)
	arguments := []string{
		"gate", "--pop", origin.Name, "--provider", s.Deployment.Pops[pop].Provider, "--secrets", s.Cluster.SecretsDirectory,
		"--agents", s.findAgent(origin).PublicAddress, "--state", filepath.Join(directory, "sessions.jsonl"),
		"--listen", gateAddress, "--media-url", "http://" + mediaAddress,
		"--stream-map", s.getStreamMapPath(dashPath),
	}
	if !s.stream.IsLowLatency {
		arguments = append(arguments, "--stream-map", s.getStreamMapPath(hlsPath))
	}
	for _, edge := range s.ListNodes(config.RoleEdge) {
		arguments = append(arguments, "--edges", edge.PublicAddress)
	}
	process, err := StartProcess(filepath.Join(directory, "gate.log"), s.options.Binary, arguments...)
	if err == nil {
		s.stops = append(s.stops, process.Stop)
	}
	return err
}
