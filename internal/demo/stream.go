package demo

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/playerapi"
)

// LadderKbps is the stream's video bitrates. The example PoP configuration maps segments to the same values.
var LadderKbps = []int{300, 700, 1500}

const (
	audioKbps      = 32
	segmentSeconds = 2
	// startupSegmentCount is the number of segments that a player needs to start at its latency.
	startupSegmentCount = 7
	// The manifests' paths below a PoP's /s/TOKEN.
	hlsPath, dashPath = "/live/master.m3u8", "/live/stream.mpd"
)

// Picture is the size and rate of the top rendition.
type Picture struct{ Height, FramesPerSecond int }

// stream is a live test picture that ffmpeg encodes in real time, at constant bitrates, for HLS and DASH.
type stream struct {
	// mediaRoot is the document root of every origin.
	mediaRoot string
	picture   Picture
	pops      []config.Pop
	edgeURL   string
}

func (s *stream) getPath(name string) string { return filepath.Join(s.mediaRoot, "live", name) }

func (s *stream) getSize(rung int) (width, height int) {
	height = s.picture.Height * (rung + 2) / (len(LadderKbps) + 1) / 2 * 2
	return height * 16 / 9 / 2 * 2, height
}

func (s *stream) startEncoder(logPath string) (*Process, error) {
	if err := os.MkdirAll(s.getPath(""), 0o755); err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(s.mediaRoot, hlsPath), s.buildPlaylist(), 0o644); err != nil {
		return nil, err
	}
	width, height := s.getSize(len(LadderKbps) - 1)
	arguments := strings.Fields(fmt.Sprintf("-nostdin -loglevel warning -re -f lavfi -i testsrc2=size=%dx%d:rate=%d "+
		"-re -f lavfi -i sine=frequency=220:sample_rate=32000", width, height, s.picture.FramesPerSecond))
	for rung, kbps := range LadderKbps {
		width, height := s.getSize(rung)
		arguments = append(arguments, strings.Fields(fmt.Sprintf(
			"-map 0:v -s:v:%[1]d %[2]dx%[3]d -aspect:v:%[1]d 16:9 -b:v:%[1]d %[4]dk -maxrate:v:%[1]d %[4]dk -bufsize:v:%[1]d %[4]dk",
			rung, width, height, kbps))...)
	}
	arguments = append(arguments, strings.Fields(fmt.Sprintf("-map 1:a -c:a aac -b:a %dk "+
		"-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -pix_fmt yuv420p -level 3.1 -g %d -x264-params nal-hrd=cbr "+
		"-f dash -seg_duration %d -window_size 15 -hls_playlist 1 -hls_master_name encoder.m3u8 "+
		"-init_seg_name init-$RepresentationID$.m4s -media_seg_name segment-$RepresentationID$-$Number$.m4s",
		audioKbps, segmentSeconds*s.picture.FramesPerSecond, segmentSeconds))...)
	return StartProcess(logPath, "ffmpeg", append(arguments, "-adaptation_sets", "id=0,streams=v id=1,streams=a", s.getPath("encoder.mpd"))...)
}

func (s *stream) isPlayable() bool {
	_, err := os.Stat(s.getPath("segment-0-" + strconv.Itoa(startupSegmentCount) + ".m4s"))
	return err == nil
}

func (s *stream) buildSteeringURL() string { return s.edgeURL + playerapi.SteerPath + "?token=@TOKEN@" }

// buildPlaylist returns the multivariant playlist, which has every rendition on every pathway.
func (s *stream) buildPlaylist() []byte {
	playlist := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-CONTENT-STEERING:SERVER-URI=%q,PATHWAY-ID=\"@PATHWAY@\"\n", s.buildSteeringURL())
	for _, pop := range s.pops {
		base := pop.BaseURL + "s/@TOKEN@/live/"
		playlist = fmt.Appendf(playlist,
			"#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=%q,NAME=\"audio\",DEFAULT=YES,STABLE-RENDITION-ID=\"audio\",URI=\"%smedia_%d.m3u8\"\n",
			pop.Name, base, len(LadderKbps))
		for rung, kbps := range LadderKbps {
			width, height := s.getSize(rung)
			playlist = fmt.Appendf(playlist, "#EXT-X-STREAM-INF:BANDWIDTH=%d,RESOLUTION=%dx%d,CODECS=\"avc1.42c01f,mp4a.40.2\","+
				"AUDIO=%[4]q,PATHWAY-ID=%[4]q,STABLE-VARIANT-ID=\"video-%[5]d\"\n%[6]smedia_%[5]d.m3u8\n",
				1000*(kbps+audioKbps), width, height, pop.Name, rung, base)
		}
	}
	return playlist
}

// publishMPD adds the pathways and the steering server to the encoder's current MPD, if there is one.
func (s *stream) publishMPD() error {
	manifest, err := os.ReadFile(s.getPath("encoder.mpd"))
	if os.IsNotExist(err) {
		return nil
	} else if err != nil {
		return err
	}
	var baseURLs, locations []byte
	for _, pop := range s.pops {
		baseURLs = fmt.Appendf(baseURLs, "<BaseURL serviceLocation=%q>%ss/@TOKEN@/live/</BaseURL>\n\t", pop.Name, pop.BaseURL)
		locations = fmt.Appendf(locations, "<Location serviceLocation=%q>%ss/@TOKEN@%s</Location>\n\t", pop.Name, pop.BaseURL, dashPath)
	}
	manifest = bytes.Replace(manifest, []byte("<Period"), fmt.Appendf(nil, "%s%s<Period", baseURLs, locations), 1)
	manifest = bytes.Replace(manifest, []byte("</MPD>"), fmt.Appendf(nil,
		"\t<ContentSteering defaultServiceLocation=\"@PATHWAY@\" queryBeforeStart=\"true\">%s</ContentSteering>\n</MPD>", s.buildSteeringURL()), 1)
	temporaryPath := s.getPath("stream.tmp")
	if err := os.WriteFile(temporaryPath, manifest, 0o644); err != nil {
		return err
	}
	return os.Rename(temporaryPath, filepath.Join(s.mediaRoot, dashPath))
}
