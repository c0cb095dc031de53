package manifest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate"
)

// maxPopsBytes is the longest value of the parameter pops that leaves room for the others in an edge's query limit of 8 KiB.
const maxPopsBytes = 6 << 10

// ListPathways returns the pathways of the PoPs that are not retired, spare ones too.
func ListPathways(pops []config.Pop) (pathways []Pathway) {
	for _, pop := range pops {
		if !pop.Retired {
			pathways = append(pathways, Pathway{Name: pop.Name, BaseURL: pop.BaseURL})
		}
		if !pop.Retired && pop.SpareBaseURL != "" {
			pathways = append(pathways, Pathway{Name: pop.GetSpareName(), BaseURL: pop.SpareBaseURL})
		}
	}
	return pathways
}

// Publisher writes the steered form of one manifest into a media root.
type Publisher struct {
	Channel  *topology.Channel
	Steering Steering

	rootDirectory string
	inputPath     string
	streamMapPath string
	// mapped is the entry of the input as it was when the stream map was last written.
	mapped gate.Stream
}

// NewPublisher returns the publisher of inputPath. That and steering.Path are relative to rootDirectory.
func NewPublisher(rootDirectory, inputPath string, channel *topology.Channel, steering Steering) (*Publisher, error) {
	for _, path := range []*string{&inputPath, &steering.Path} {
		if !filepath.IsLocal(*path) {
			return nil, fmt.Errorf("%q is not a relative path inside the media root %s", *path, rootDirectory)
		}
		*path = "/" + filepath.ToSlash(filepath.Clean(*path))
	}
	if inputPath == steering.Path {
		return nil, fmt.Errorf("the output would overwrite the packager's %s", inputPath)
	}
	return &Publisher{Channel: channel, Steering: steering, rootDirectory: rootDirectory, inputPath: inputPath}, nil
}

// ComputeNamingDelay returns the time from now until the playlists show whether the present minute, if their names and those
// of their segments have it, is a fixed start time or a clock. PublishAll takes it for the first until then.
func (p *Publisher) ComputeNamingDelay(now time.Time) (delay time.Duration, err error) {
	stream, err := Read(os.DirFS(p.rootDirectory), p.inputPath)
	if err != nil {
		return 0, err
	}
	// The first segment of a minute starts within one duration, and is listed after another.
	listingDelay := 2*stream.SegmentDuration + time.Second
	for _, rendition := range slices.Concat(slices.Concat(stream.Ladders...), stream.Others) {
		for _, number := range numberPattern.FindAllString(filepath.Base(rendition.Track.Playlist), -1) {
			for _, location := range []*time.Location{now.Location(), time.UTC} {
				start, err := time.ParseInLocation("200601021504", number, location)
				if err == nil && !start.After(now) && strings.Contains(rendition.Track.Segments, number) {
					delay = max(delay, start.Add(time.Minute+listingDelay).Sub(now))
				}
			}
		}
	}
	return delay, nil
}

// PublishAll checks the stream against the channel, and writes the steered manifest. It also writes the stream map,
// unless streamMapPath is empty.
func (p *Publisher) PublishAll(streamMapPath string) (*Stream, gate.Stream, error) {
	stream, err := Read(os.DirFS(p.rootDirectory), p.inputPath)
	if err != nil {
		return nil, gate.Stream{}, err
	}
	entry, err := stream.BuildMapEntry(p.Steering, p.Channel)
	if err == nil && streamMapPath != "" {
		err = cmp.Or(stream.keyErr, stream.checkOtherPlaylists())
	}
	if err == nil && streamMapPath != "" {
		err = WriteStreamMap(streamMapPath, entry)
	}
	if err != nil {
		return nil, entry, err
	}
	p.Steering.published = slices.Concat(entry.Ladders...)
	p.streamMapPath, p.mapped = streamMapPath, entry
	return stream, entry, p.writeManifest(stream)
}

// RefreshManifest writes the steered manifest from the current input. After an error, the previous one stays in place.
// warning names a rendition whose bandwidth has outgrown its rung, or says why the stream map lacks a new period.
func (p *Publisher) RefreshManifest() (warning string, err error) {
	stream, err := Read(os.DirFS(p.rootDirectory), p.inputPath)
	if err != nil {
		return "", err
	}
	for _, ladder := range stream.Ladders {
		for _, track := range assignCeilings(ladder, p.Channel) {
			if kbps := p.Steering.findPublished(track).Kbps; track.Kbps > kbps {
				warning = fmt.Sprintf("%s keeps the rung %d, which no longer pays for its declared bandwidth; correct the channel in the deployment file",
					track.Segments, kbps)
			}
		}
	}
	if err := p.refreshStreamMap(stream); err != nil {
		// A period can be announced before it has segments, and the present one must play on meanwhile.
		warning = "The stream map lacks the MPD's new paths: " + err.Error()
	}
	return warning, p.writeManifest(stream)
}

// refreshStreamMap rewrites the stream's tracks in the stream map if an MPD has new paths. The tracks of the previous
// rewrite stay, because players may still request a period that has just been removed.
func (p *Publisher) refreshStreamMap(stream *Stream) error {
	isNew := func(rendition Rendition) bool { return !hasTrack(p.mapped, rendition.Track) }
	if p.streamMapPath == "" || stream.IsHLS || !slices.ContainsFunc(slices.Concat(slices.Concat(stream.Ladders...), stream.Others), isNew) {
		return nil
	}
	entry, err := stream.BuildMapEntry(p.Steering, p.Channel)
	if err != nil {
		return err
	}
	for _, ladder := range entry.Ladders {
		for rung, track := range ladder {
			ladder[rung].Kbps = p.Steering.findPublished(track).Kbps
		}
	}
	merged := entry
	for _, ladder := range p.mapped.Ladders {
		if slices.ContainsFunc(ladder, func(track gate.Track) bool { return !hasTrack(entry, track) }) {
			merged.Ladders = append(merged.Ladders, ladder)
		}
	}
	for _, track := range p.mapped.Others {
		if !hasTrack(entry, track) {
			merged.Others = append(merged.Others, track)
		}
	}
	if err := WriteStreamMap(p.streamMapPath, merged); err != nil {
		return err
	}
	p.mapped, p.Steering.published = entry, slices.Concat(merged.Ladders...)
	return nil
}

// hasTrack reports whether entry has a track with the paths of track, which is from an MPD.
func hasTrack(entry gate.Stream, track gate.Track) bool {
	hasPaths := func(tracks []gate.Track) bool {
		return slices.ContainsFunc(tracks, func(other gate.Track) bool { return other.Segments == track.Segments && other.Init == track.Init })
	}
	return hasPaths(entry.Others) || slices.ContainsFunc(entry.Ladders, hasPaths)
}

func (p *Publisher) writeManifest(stream *Stream) error {
	if p.Steering.TokenFromQuery && !stream.IsHLS {
		return fmt.Errorf("%s is an MPD, and only an HLS playlist can take the token from its query", stream.Path)
	}
	steering := p.Steering
	if stream.IsHLS && strings.Contains(steering.ServerURL, "?") {
		// A player reads a multivariant playlist once, so it cannot follow a directive to a PoP that is appended later.
		var names []string
		for _, pathway := range steering.Pathways {
			names = append(names, pathway.Name)
		}
		if list := strings.Join(names, ","); len(list) <= maxPopsBytes {
			steering.ServerURL += "&pops=" + list
		}
	}
	for path, content := range stream.BuildManifests(steering, p.Channel) {
		if err := replaceFile(filepath.Join(p.rootDirectory, path), content); err != nil {
			return err
		}
	}
	return nil
}

// WriteStreamMap writes the stream map of one stream to path.
func WriteStreamMap(path string, entry gate.Stream) error {
	content, _ := json.MarshalIndent(gate.StreamMap{Version: gate.StreamMapVersion, Streams: []gate.Stream{entry}}, "", "  ")
	if _, err := gate.ParseRoutes(content); err != nil {
		return err
	}
	return replaceFile(path, append(content, '\n'))
}

// replaceFile replaces the file at path atomically, unless it already has content.
func replaceFile(path string, content []byte) error {
	if existing, err := os.ReadFile(path); err == nil && bytes.Equal(existing, content) {
		return nil
	}
	if err := os.WriteFile(path+".new", content, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
