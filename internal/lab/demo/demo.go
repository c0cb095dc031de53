// Package demo runs a whole service on one machine, with real parts only: a cluster, a live stream from ffmpeg, nginx
// origins with the gate, a load balancer, and a site whose pages play the stream. The browser tests use it too.
package demo

import (
	"context"
	"fmt"
	"log/slog"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"kiwara.example/steer/deploy/nginx"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge/httpapi"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	defaultHeadroom    = 100
	streamStartTimeout = time.Minute
	streamPollInterval = 200 * time.Millisecond
)

// Providers is the default of Options.Providers.
var Providers = []string{"alpha", "bravo"}

// Options configure a Service.
type Options struct {
	// Binary is the path of the steer executable, and Directory receives all files.
	Binary, Directory string
	Regions           []string
	// Providers each have one origin in each region, named PROVIDER-REGION.
	Providers []string
	Stream    Stream
	// CapacityKbps, if set, makes each origin advertise what its load leaves of that, and not a fixed headroom.
	CapacityKbps int64
	// IsUnsteered leaves out the cluster and the gates, for comparison. Players then fail over by themselves.
	IsUnsteered bool
	// HasSharedPlaylists replaces the gates by shared playlists. The page of Run then starts its players without the module.
	HasSharedPlaylists bool
	Logger             *slog.Logger
}

// Service is the running parts.
type Service struct {
	Cluster    *launcher.Cluster
	Deployment *config.Deployment
	Origins    []*Origin
	// EdgeURL is the base URL of the edges' load balancer.
	EdgeURL string

	options  Options
	ports    launcher.Ports
	stream   *stream
	packager *packager
	// stops undo the steps of Start, last first.
	stops []func()
}

// Start returns once the stream is playable.
func Start(ctx context.Context, options Options) (_ *Service, err error) {
	for _, program := range []string{"ffmpeg", "nginx"} {
		if _, err := exec.LookPath(program); err != nil {
			return nil, fmt.Errorf("the demo needs %s: %w", program, err)
		}
	}
	options.Directory, err = filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	if options.Stream.LadderKbps == nil {
		options.Stream.LadderKbps = LadderKbps
	}
	if options.Providers == nil {
		options.Providers = Providers
	}
	s := &Service{options: options}
	s.stops = append(s.stops, s.ports.Close)
	steps := []func(context.Context) error{s.startStream, s.startCluster, s.publishManifests, s.startServers, s.startReporting, s.waitForStream}
	if options.IsUnsteered {
		steps = []func(context.Context) error{s.startStream, s.publishManifests, s.startPlainServers, s.waitForStream}
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			s.Close()
			return nil, err
		}
	}
	return s, nil
}

// Close stops all processes.
func (s *Service) Close() {
	for _, stop := range slices.Backward(s.stops) {
		stop()
	}
}

// FindOrigin returns the origin named name, or nil.
func (s *Service) FindOrigin(name string) *Origin {
	if index := slices.IndexFunc(s.Origins, func(origin *Origin) bool { return origin.Name == name }); index >= 0 {
		return s.Origins[index]
	}
	return nil
}

// startStream chooses the public addresses, which the manifests contain, and starts the encoder.
func (s *Service) startStream(context.Context) error {
	balancerAddress, err := s.ports.Reserve()
	if err != nil {
		return err
	}
	s.EdgeURL = "http://" + balancerAddress
	s.stream = &stream{Stream: s.options.Stream, steeringURL: s.EdgeURL + httpapi.SteerPath + "?token=@TOKEN@"}
	if s.options.IsUnsteered {
		if err := s.startFixedSteering(); err != nil {
			return err
		}
	}
	s.packager = &packager{stream: s.stream, uploadNumbers: map[string]int64{}}
	for _, region := range s.options.Regions {
		for _, provider := range s.options.Providers {
			address, err := s.ports.Reserve()
			if err != nil {
				return err
			}
			// Shaka Player tells pathways apart by host name. Browsers resolve every name below localhost to loopback.
			name := provider + "-" + region
			origin := &Origin{
				Name: name, region: region, BaseURL: "http://" + strings.Replace(address, "127.0.0.1", name+".localhost", 1) + "/", headroom: defaultHeadroom,
				server: nginxServer{directory: filepath.Join(s.options.Directory, "nginx", name), address: address},
			}
			origin.upstreamURL, err = s.startHTTPServer(upstream{origin: origin, packager: s.packager})
			if err != nil {
				return err
			}
			s.Origins = append(s.Origins, origin)
			s.stream.pops = append(s.stream.pops, config.Pop{Name: name, Provider: provider, Region: region, BaseURL: origin.BaseURL})
		}
	}
	s.Deployment = buildDeployment(s.options.Regions, s.options.Providers, s.stream)
	if s.options.HasSharedPlaylists {
		if err := s.enableSharedPlaylists(); err != nil {
			return err
		}
	}
	packagerURL, err := s.startHTTPServer(s.packager)
	if err != nil {
		return err
	}
	encoder, err := s.stream.startEncoder(filepath.Join(s.options.Directory, "ffmpeg.log"), packagerURL)
	if err == nil {
		s.stops = append(s.stops, encoder.Stop)
	}
	return err
}

func (s *Service) startCluster(ctx context.Context) (err error) {
	s.Cluster, err = launcher.StartLocal(ctx, launcher.Options{
		Binary: s.options.Binary, Directory: s.options.Directory, Arguments: map[config.Role][]string{config.RoleEdge: {"--behind-balancer"}},
	}, s.Deployment)
	if err == nil {
		s.stops = append(s.stops, s.Cluster.Close)
	}
	return err
}

func (s *Service) startServers(context.Context) error {
	edges := s.ListNodes(config.RoleEdge)
	balancer := nginxServer{directory: filepath.Join(s.options.Directory, "nginx", "balancer"), address: strings.TrimPrefix(s.EdgeURL, "http://")}
	if err := balancer.writeStreamConfiguration(nginx.BalancerConfiguration,
		"edge-1.internal:7331", edges[0].PublicAddress, "edge-2.internal:7331", edges[1].PublicAddress); err != nil {
		return err
	}
	process, err := balancer.start()
	if err != nil {
		return err
	}
	s.stops = append(s.stops, process.Stop)
	configureOrigins := s.startGates
	if s.options.HasSharedPlaylists {
		configureOrigins = s.startSharedPlaylists
	}
	if err := configureOrigins(); err != nil {
		return err
	}
	for _, origin := range s.Origins {
		s.stops = append(s.stops, func() { _ = origin.SetCondition(Stopped) })
		if err := origin.SetCondition(Healthy); err != nil {
			return err
		}
	}
	return nil
}

// ListNodes returns the nodes that have role.
func (s *Service) ListNodes(role config.Role) []config.Node {
	return slices.DeleteFunc(slices.Clone(s.Deployment.Nodes), func(node config.Node) bool { return node.Role != role })
}

func (s *Service) findAgent(origin *Origin) config.Node {
	return s.Deployment.Nodes[slices.IndexFunc(s.Deployment.Nodes, func(node config.Node) bool { return slices.Contains(node.Pops, origin.Name) })]
}

func (s *Service) findCredential(origin *Origin) pki.Credential {
	pops := s.Deployment.Pops
	return pki.NewProviderCredential(pops[slices.IndexFunc(pops, func(pop config.Pop) bool { return pop.Name == origin.Name })].Provider)
}

func (s *Service) waitForStream(ctx context.Context) error {
	return s.waitForSegment(ctx, s.stream.getStartupSegmentCount())
}

func (s *Service) waitForSegment(ctx context.Context, number int) error {
	ctx, cancel := context.WithTimeout(ctx, streamStartTimeout)
	defer cancel()
	for s.packager.findFile(fmt.Sprintf(segmentNameFormat, 0, number)) == nil {
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for the stream (see %s): %w", filepath.Join(s.options.Directory, "ffmpeg.log"), ctx.Err())
		case <-time.After(streamPollInterval):
		}
	}
	return nil
}

// runInBackground calls run with a context that ends at Close.
func (s *Service) runInBackground(run func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { run(ctx) })
	s.stops = append(s.stops, group.Wait, cancel)
}

func (s *Service) runPeriodically(interval time.Duration, step func() error) {
	s.runInBackground(func(ctx context.Context) {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			if err := step(); err != nil {
				s.options.Logger.Warn("a periodic step of the demo failed", "error", err)
			}
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
		}
	})
}
