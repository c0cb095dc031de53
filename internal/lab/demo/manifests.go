package demo

import (
	"context"
	"fmt"
	"path"
	"path/filepath"
	"regexp"
	"testing/fstest"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate/manifest"
)

const (
	// The paths of the manifests before steering is added.
	packagerHLSPath  = "/live/packager.m3u8"
	packagerDASHPath = "/live/packager.mpd"
	latency          = 10 * time.Second
)

var bandwidthAttribute = regexp.MustCompile(` bandwidth="\d+"`)

// getPeakBandwidth returns the bit/s of the largest segment of track.
func (s *stream) getPeakBandwidth(track int) int {
	if track == len(s.LadderKbps) {
		return 1000 * audioKbps
	}
	return int(1000 * s.getEncoding().PeakRatio * float64(s.LadderKbps[track]))
}

// buildPlaylist returns the multivariant playlist as a packager would write it.
func (s *stream) buildPlaylist() []byte {
	playlist := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:7\n"+
		"#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"audio\",NAME=\"audio\",DEFAULT=YES,URI=\"media_%d.m3u8\"\n", len(s.LadderKbps))
	for rung := range s.LadderKbps {
		width, height := s.GetSize(rung)
		playlist = fmt.Appendf(playlist, "#EXT-X-STREAM-INF:BANDWIDTH=%d,RESOLUTION=%dx%d,CODECS=\"avc1.42c01f,mp4a.40.2\",AUDIO=\"audio\"\nmedia_%d.m3u8\n",
			s.getPeakBandwidth(rung)+1000*audioKbps, width, height, rung)
	}
	return playlist
}

func (s *stream) buildSteering(manifestPath string) manifest.Steering {
	return manifest.Steering{
		Path: manifestPath, ServerURL: s.steeringURL, Pathways: manifest.ListPathways(s.pops), Latency: latency, Substitute: !s.ForbidsSubstitution,
	}
}

// readStream reads the manifest at manifestPath from the packager's current files.
func (p *packager) readStream(manifestPath string) (*manifest.Stream, error) {
	root := fstest.MapFS{}
	for name, file := range p.files.Range {
		data, _ := file.(*mediaFile).getContent()
		if len(data) > 0 {
			root[path.Join(path.Dir(manifestPath[1:]), name.(string))] = &fstest.MapFile{Data: data}
		}
	}
	return manifest.Read(root, manifestPath)
}

// steerMPD publishes the encoder's MPD with peak bitrates, and returns its steered form. publishManifests reports an MPD
// that cannot be read.
func (p *packager) steerMPD(content []byte) []byte {
	track := -1
	p.publishFile(packagerDASHPath, bandwidthAttribute.ReplaceAllFunc(content, func([]byte) []byte {
		track++
		return fmt.Appendf(nil, ` bandwidth="%d"`, p.stream.getPeakBandwidth(track))
	}))
	stream, err := p.readStream(packagerDASHPath)
	if err != nil {
		return nil
	}
	return stream.BuildManifest(p.stream.buildSteering(dashPath))
}

func (s *Service) getStreamMapPath(manifestPath string) string {
	return filepath.Join(s.options.Directory, path.Base(manifestPath)+".json")
}

// publishManifests does what "steer manifest" does, once the packager has segments to inspect.
func (s *Service) publishManifests(ctx context.Context) error {
	// The encoder uploads the playlists of its renditions one by one.
	for number := 3; ; number++ {
		if err := s.waitForSegment(ctx, number); err != nil {
			return err
		}
		if err := s.publishBothManifests(); err == nil || number >= s.stream.getStartupSegmentCount() {
			return err
		}
	}
}

func (s *Service) publishBothManifests() error {
	if err := s.publishManifest(packagerDASHPath, dashPath); err != nil || s.stream.IsLowLatency {
		return err
	}
	s.packager.publishFile(packagerHLSPath, s.stream.buildPlaylist())
	return s.publishManifest(packagerHLSPath, hlsPath)
}

func (s *Service) publishManifest(inputPath, outputPath string) error {
	stream, err := s.packager.readStream(inputPath)
	if err != nil {
		return err
	}
	if len(stream.Problems) > 0 {
		return stream.Problems[0]
	}
	steering := s.stream.buildSteering(outputPath)
	entry, err := stream.BuildMapEntry(steering, &topology.New(s.Deployment).Channels[0])
	if err != nil {
		return err
	}
	s.packager.publishFile(outputPath, stream.BuildManifest(steering))
	return manifest.WriteStreamMap(s.getStreamMapPath(outputPath), entry)
}
