package demo

import (
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"

	"kiwara.example/steer/internal/cdnconfig"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/runtime/pki"
)

// enableSharedPlaylists replaces the gates of the deployment by shared playlists.
func (s *Service) enableSharedPlaylists() error {
	originURL, err := s.startHTTPServer(upstream{origin: &Origin{condition: Healthy}, packager: s.packager})
	s.Deployment.SharedPlaylists.Origin = originURL
	for _, manifestPath := range []string{hlsPath, dashPath} {
		s.Deployment.SharedPlaylists.StreamMaps = append(s.Deployment.SharedPlaylists.StreamMaps, path.Base(s.getStreamMapPath(manifestPath)))
	}
	for index := range s.Deployment.Providers {
		s.Deployment.Providers[index].Gate, s.Deployment.Providers[index].SharedPlaylists = "", true
	}
	return err
}

// startSharedPlaylists publishes the stream maps, starts the standby, and writes the nginx configuration of each origin.
func (s *Service) startSharedPlaylists() error {
	for _, name := range s.Deployment.SharedPlaylists.StreamMaps {
		content, err := os.ReadFile(filepath.Join(s.options.Directory, name))
		if err != nil {
			return err
		}
		s.packager.publishFile(name, content)
	}
	var edgeURLs []string
	for _, edge := range s.ListNodes(config.RoleEdge) {
		edgeURLs = append(edgeURLs, pki.BuildBaseURL(edge.PublicAddress))
	}
	address, err := s.ports.Reserve()
	if err != nil {
		return err
	}
	standby, err := StartProcess(filepath.Join(s.options.Directory, "standby.log"), s.options.Binary, "playlist-standby",
		"--deployment", s.Cluster.GetDeploymentPath(), "--secrets", s.Cluster.SecretsDirectory, "--edges", strings.Join(edgeURLs, ","),
		"--listen", address, "--state", filepath.Join(s.options.Directory, "group-decisions"))
	if err != nil {
		return err
	}
	s.stops = append(s.stops, standby.Stop)
	for index, origin := range s.Origins {
		options := cdnconfig.Options{
			Provider: s.Deployment.Pops[index].Provider, Pop: origin.Name, Target: cdnconfig.Nginx, Edges: edgeURLs, Standby: &url.URL{Scheme: "http", Host: address},
		}
		options.Origin, _ = url.Parse(origin.upstreamURL)
		var text strings.Builder
		if err := cdnconfig.Write(&text, s.Deployment, s.Cluster.SecretsDirectory, options); err != nil {
			return err
		}
		// The upstream acts out the origin's condition, so no segment may come from the cache.
		if err := origin.server.writeConfiguration(text.String(), "listen ", "listen 127.0.0.1:", "steer-"+origin.Name+".jsonl", path.Base(origin.getLogPath()),
			"proxy_cache_valid 200 10m;", "proxy_cache off; proxy_buffering off;", `"status":$status`, `"status":"$status"`); err != nil {
			return err
		}
	}
	return nil
}
