package manifest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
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
	// previous is the value that mapped had before the input last gained a path.
	previous gate.Stream
	// floorLadder is the last ladder that had a rendition for the lowest rung.
	floorLadder []gate.Track
	// unchecked has the ladders of mapped in which the gate may not substitute, because their segments have not passed the check.
	unchecked gate.Stream
}

// NewPublisher returns the publisher of inputPath. That and steering.Path are relative to rootDirectory.
func NewPublisher(rootDirectory, inputPath string, channel *topology.Channel, steering Steering) (*Publisher, error) {
	for _, path := range []*string{&inputPath, &steering.Path} {
		if !filepath.IsLocal(*path) {
			return nil, fmt.Errorf("%q is not a relative path inside the media root %s", *path, rootDirectory)
		}
		*path = "/" + filepath.ToSlash(filepath.Clean(*path))
	}
	if inputPath == steering.Path || inputPath == getPlainPath(steering.Path) {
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

// PublishAll checks the stream against the channel, and writes the manifests. It also writes the stream map, unless
// streamMapPath is empty. The stream's Problems say which parts are unusable.
func (p *Publisher) PublishAll(streamMapPath string) (*Stream, gate.Stream, error) {
	stream, err := Read(os.DirFS(p.rootDirectory), p.inputPath)
	if err != nil {
		return nil, gate.Stream{}, err
	}
	entry, err := stream.BuildMapEntry(p.Steering, p.Channel)
	if err = cmp.Or(err, stream.checkSteering(p.Steering)); err == nil && streamMapPath != "" {
		err = stream.checkOtherPlaylists()
	}
	if err != nil {
		return nil, entry, err
	}
	entry.IsSelfContained = !entry.Substitute && stream.isSelfContained()
	p.Steering.published = slices.Concat(entry.Ladders...)
	p.streamMapPath, p.floorLadder = streamMapPath, entry.Ladders[0]
	p.checkBandwidths(stream)
	if err := p.refreshStreamMap(stream); err != nil {
		return nil, entry, err
	}
	return stream, entry, p.writeManifests(stream)
}

// checkSteering returns an error if no player could follow steering in s.
func (s *Stream) checkSteering(steering Steering) error {
	switch _, importsToken := s.resolver.Variables[tokenVariable]; {
	case steering.TokenFromQuery && !s.IsHLS:
		return fmt.Errorf("%s is an MPD, and only an HLS playlist can take the token from its query", s.Path)
	case steering.TokenFromQuery && importsToken:
		return fmt.Errorf("the playlists of %s import the variable %q, which would become the playback token; rename it", s.Path, tokenVariable)
	case steering.HasUngatedPathway:
		return s.bypassErr
	}
	return nil
}

// RefreshManifest writes the manifests from the current input. After an error, the previous ones stay in place. No problem
// of a part is an error, because the other parts must play on: warning has a line for each.
func (p *Publisher) RefreshManifest() (warning string, err error) {
	stream, err := readUsableParts(os.DirFS(p.rootDirectory), p.inputPath)
	if err != nil {
		return "", err
	}
	// A file that is read while it is written can be a valid start of a playlist.
	if stream.IsHLS && len(stream.Ladders) == 0 {
		return "", fmt.Errorf("%s has no video rendition", stream.Path)
	}
	p.checkBandwidths(stream)
	if err := p.refreshStreamMap(stream); err != nil {
		stream.addProblem("the stream map lacks the new paths: %w", err)
	}
	if problem := errors.Join(stream.Problems...); problem != nil {
		warning = problem.Error()
	}
	return warning, p.writeManifests(stream)
}

// checkBandwidths adds a problem to stream for each rendition that its rung does not pay for.
func (p *Publisher) checkBandwidths(stream *Stream) {
	for _, ladder := range stream.Ladders {
		for _, track := range stream.assignCeilings(ladder, p.Channel) {
			if kbps := p.Steering.findPublished(track).Kbps; track.Kbps > kbps {
				stream.addProblem("%s keeps the rung %d, which no longer pays for its declared bandwidth; correct the channel in the deployment file",
					getTrackName(track), kbps)
			}
		}
	}
	problems, _ := stream.checkFloors(p.Channel)
	stream.Problems = append(stream.Problems, problems...)
}

// refreshStreamMap rewrites the stream's tracks in the stream map if it has new paths or unchecked segments. The tracks
// from before the last new path stay, because players may still request a period that has just been removed.
func (p *Publisher) refreshStreamMap(stream *Stream) error {
	isNew := func(rendition Rendition) bool { return !hasTrack(p.mapped, rendition.Track) }
	hasNewPaths := slices.ContainsFunc(slices.Concat(slices.Concat(stream.Ladders...), stream.Others), isNew)
	if p.streamMapPath == "" || !hasNewPaths && len(p.unchecked.Ladders) == 0 {
		return nil
	}
	if hasNewPaths {
		p.previous = p.mapped
	}
	entry := stream.buildUncheckedEntry(p.Steering, p.Channel)
	for _, ladder := range entry.Ladders {
		for rung, track := range ladder {
			ladder[rung].Kbps = p.Steering.findPublished(track).Kbps
		}
		slices.SortStableFunc(ladder, func(a, b gate.Track) int { return cmp.Compare(a.Kbps, b.Kbps) })
	}
	entry.IsSelfContained = !entry.Substitute && stream.isSelfContained()
	unchecked := p.splitUncheckedLadders(stream, &entry)
	merged := p.mergePreviousTracks(entry)
	if err := WriteStreamMap(p.streamMapPath, merged); err != nil {
		return err
	}
	p.mapped, p.unchecked, p.floorLadder, p.Steering.published = entry, unchecked, merged.Ladders[0], slices.Concat(merged.Ladders...)
	return nil
}

// splitUncheckedLadders gives each rendition of entry a ladder of its own, so that the gate serves it as requested, if
// its ladder is to be substituted and has not passed CheckSegments. A period can be announced before it has segments.
func (p *Publisher) splitUncheckedLadders(stream *Stream, entry *gate.Stream) (unchecked gate.Stream) {
	needsCheck := func(track gate.Track) bool { return !hasTrack(p.mapped, track) || hasTrack(p.unchecked, track) }
	var ladders [][]gate.Track
	for index, ladder := range entry.Ladders {
		chunkLength := len(ladder)
		if entry.Substitute && slices.ContainsFunc(ladder, needsCheck) {
			if _, err := stream.checkLadder(stream.Ladders[index]); err != nil {
				stream.addProblem("the gate does not substitute in the ladder of %s: %w", getTrackName(ladder[0]), err)
				unchecked.Ladders = append(unchecked.Ladders, ladder)
				chunkLength = 1
			}
		}
		ladders = slices.AppendSeq(ladders, slices.Chunk(ladder, chunkLength))
	}
	entry.Ladders = ladders
	return unchecked
}

// mergePreviousTracks returns entry with the tracks of p.previous that it lacks.
func (p *Publisher) mergePreviousTracks(entry gate.Stream) gate.Stream {
	if len(entry.Ladders) == 0 || entry.Ladders[0][0].BandwidthKbps > int64(p.Channel.Renditions[0].BandwidthKbps) {
		// A gate that no edge answers takes a session's rate from the first rendition.
		entry.Ladders = slices.Concat([][]gate.Track{p.floorLadder}, entry.Ladders)
	}
	isMissing := func(track gate.Track) bool { return !hasTrack(entry, track) }
	for _, ladder := range p.previous.Ladders {
		if slices.ContainsFunc(ladder, isMissing) {
			entry.Ladders = append(entry.Ladders, ladder)
		}
	}
	for _, track := range p.previous.Others {
		if isMissing(track) {
			entry.Others = append(entry.Others, track)
		}
	}
	return entry
}

// hasTrack reports whether entry has a track with the paths of track. A playlist keeps the first pattern that it shows, because
// a later one may be that of an advertisement.
func hasTrack(entry gate.Stream, track gate.Track) bool {
	hasPaths := func(tracks []gate.Track) bool {
		return slices.ContainsFunc(tracks, func(other gate.Track) bool {
			if track.Playlist != "" {
				return other.Playlist == track.Playlist && (other.Segments != "" || track.Segments == "")
			}
			return other.Segments == track.Segments && other.Init == track.Init
		})
	}
	return hasPaths(entry.Others) || slices.ContainsFunc(entry.Ladders, hasPaths)
}

func (p *Publisher) writeManifests(stream *Stream) (err error) {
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
		err = errors.Join(err, replaceFile(filepath.Join(p.rootDirectory, path), content))
	}
	return err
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
