package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/manifest"
	"kiwara.example/steer/internal/protocol/spending"
)

const manifestWatchInterval = 100 * time.Millisecond

type manifestCommand struct {
	Input          string         `arg:"" help:"The packager's multivariant playlist or MPD, relative to the media root."`
	Output         string         `arg:"" help:"The steered manifest to write, relative to the media root. With @KBPS@ in its name, each rung gets one."`
	Deployment     string         `default:"deployment.yaml" placeholder:"FILE" help:"Deployment file." env:"STEER_DEPLOYMENT"`
	Root           string         `default:"." type:"existingdir" help:"The media root, which PoPs serve below /s/TOKEN/."`
	SteeringURL    *url.URL       `required:"" placeholder:"URL" help:"The base URL at which players reach the edges."`
	Region         string         `help:"List only the PoPs that this region's viewers can use."`
	Channel        string         `help:"The stream's channel. The default is the first."`
	StreamMap      string         `placeholder:"FILE" help:"Also write the stream map, for the gate or shared playlists. Unlike the arguments, this path does not start at --root."`
	Substitute     bool           `help:"Let the gate answer with a lower rendition's segment. This needs self-contained segments."`
	Latency        *time.Duration `help:"The distance from the live edge to ask players for, or 0 to keep the packager's. The default is max_buffer plus one segment."`
	TokenFromQuery bool           `help:"Let HLS players take the token and pathway from the manifest's URL, for a CDN without the gate."`
	Watch          bool           `help:"Keep running, and rewrite the steered manifest when the input changes, as a live MPD does."`
}

func (c *manifestCommand) Run(ctx context.Context) error {
	publisher, err := c.buildPublisher()
	if err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Dir(c.StreamMap)); err != nil {
		return fmt.Errorf("--stream-map starts at the working directory, not at --root: %w", err)
	}
	delay, err := publisher.ComputeNamingDelay(time.Now())
	if err != nil {
		return err
	}
	if delay > 0 && c.StreamMap != "" {
		fmt.Printf("The segments' names have the present minute. Waiting %v to see whether it changes.\n", delay.Round(time.Second))
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	stream, entry, err := publisher.PublishAll(c.StreamMap)
	if err != nil {
		return err
	}
	printStream(os.Stdout, stream, entry, publisher)
	lastProblem := printProblems(stream)
	for c.Watch && ctx.Err() == nil {
		time.Sleep(manifestWatchInterval)
		problem, err := publisher.RefreshManifest()
		if err != nil {
			problem = "The previous output stays in place: " + err.Error()
		}
		if problem != "" && problem != lastProblem {
			fmt.Fprintln(os.Stderr, problem)
		}
		lastProblem = problem
	}
	return nil
}

func (c *manifestCommand) buildPublisher() (*manifest.Publisher, error) {
	deployment, err := config.Load(c.Deployment)
	if err != nil {
		return nil, err
	}
	if c.SteeringURL.Host == "" {
		return nil, fmt.Errorf("--steering-url is %q, expected a URL such as https://steer.example.com", c.SteeringURL)
	}
	t := topology.New(deployment)
	channelIndex, found := t.FindChannel(c.Channel)
	if !found {
		return nil, fmt.Errorf("channel %q is not in the deployment", c.Channel)
	}
	pathways, err := c.listPathways(t)
	if err != nil {
		return nil, err
	}
	channel := &t.Channels[channelIndex]
	latency := channel.Player.MaxBuffer + channel.Player.SegmentDuration
	if c.Latency != nil {
		latency = *c.Latency
	}
	return manifest.NewPublisher(c.Root, c.Input, channel, manifest.Steering{
		Path: c.Output, ServerURL: c.SteeringURL.JoinPath(httpapi.SteerPath).String() + "?token=" + gate.TokenPlaceholder,
		Pathways: pathways, Latency: latency, Substitute: c.Substitute, TokenFromQuery: c.TokenFromQuery,
		HasUngatedPathway: slices.ContainsFunc(pathways, func(pathway manifest.Pathway) bool {
			id, isPop := t.FindPop(pathway.Name)
			return isPop && t.Pops[id].Gate == ""
		}),
	})
}

func (c *manifestCommand) listPathways(t *topology.Topology) ([]manifest.Pathway, error) {
	pops := t.Deployment.Pops
	if c.Region != "" {
		index := slices.IndexFunc(t.Deployment.Regions, func(region config.Region) bool { return region.Name == c.Region })
		if index < 0 {
			return nil, fmt.Errorf("region %q is not in the deployment", c.Region)
		}
		pops = nil
		for _, pop := range t.Regions[index].Pops {
			pops = append(pops, t.Deployment.Pops[pop])
		}
	} else if pops = omitUnpaidPops(t, pops); len(manifest.ListPathways(pops)) == 0 {
		return nil, errors.New("--region is required, because no PoP is paid for by the viewers of every region")
	}
	for _, pop := range pops {
		id, _ := t.FindPop(pop.Name)
		baseURL, _ := url.Parse(pop.BaseURL)
		if !pop.Retired && (pop.BaseURL == "" || t.Pops[id].Gate != "" && len(baseURL.Path) > 1) {
			return nil, fmt.Errorf("PoP %q has base_url %q, expected the URL before /s/TOKEN, such as https://north.alpha.example/", pop.Name, pop.BaseURL)
		}
	}
	// A player tries the pathways in this order before its first steering reply, and dash.js does when all listed ones fail.
	rankPop := func(pop config.Pop) int {
		switch id, _ := t.FindPop(pop.Name); {
		case t.Pops[id].Premium:
			return 2
		case t.Pops[id].Gate == "":
			return 1
		default:
			return 0
		}
	}
	pops = slices.SortedStableFunc(slices.Values(pops), func(a, b config.Pop) int { return rankPop(a) - rankPop(b) })
	return manifest.ListPathways(pops), nil
}

// omitUnpaidPops returns pops without those for which the viewers of some region are not charged, and names these.
func omitUnpaidPops(t *topology.Topology, pops []config.Pop) []config.Pop {
	model := spending.NewCostModel(t)
	return slices.DeleteFunc(slices.Clone(pops), func(pop config.Pop) bool {
		id, _ := t.FindPop(pop.Name)
		region, found := model.FindCheaperRegion(id)
		if found && !pop.Retired {
			fmt.Printf("PoP %q is left out, because it has no gate and the viewers of region %q are not charged for it. Use --region to list it.\n", pop.Name, region)
		}
		return found
	})
}

// printProblems names the unusable parts of stream, and returns that text.
func printProblems(stream *manifest.Stream) (text string) {
	if problem := errors.Join(stream.Problems...); problem != nil {
		text = problem.Error()
		fmt.Fprintln(os.Stderr, text)
	}
	return text
}

func printStream(output io.Writer, stream *manifest.Stream, entry gate.Stream, publisher *manifest.Publisher) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CODEC\tRESOLUTION\tBANDWIDTH\tRUNG\tSEGMENTS")
	for ladderIndex, ladder := range stream.Ladders {
		for index, rendition := range ladder {
			track := entry.Ladders[ladderIndex][index]
			rung := fmt.Sprint(track.Kbps)
			if track.Kbps > int64(slices.Max(publisher.Channel.Ladder)) {
				rung = "above the ladder"
			}
			fmt.Fprintf(table, "%s\t%s\t%d kbit/s\t%s\t%s\n", rendition.Codec, rendition.Resolution, rendition.BandwidthKbps, rung, cmp.Or(track.Segments, "as in "+track.Playlist))
		}
	}
	_ = table.Flush()
	fmt.Fprintf(output, "\nWrote %s with %d pathways, and %s for players without content steering.\n", entry.Manifest, len(publisher.Steering.Pathways), entry.PlainManifest)
	for index, ladder := range entry.Ladders {
		if ladder[0].Kbps > int64(publisher.Channel.Ladder[0]) {
			fmt.Fprintf(output, "A ladder of %s starts at the rung %d. Below that, its players must change to another ladder.\n", stream.Ladders[index][0].Codec, ladder[0].Kbps)
		}
	}
	if latency := stream.SelectLatency(publisher.Steering); latency > 0 && stream.IsHLS {
		fmt.Fprintf(output, "Players need a latency of %v: make the packager write HOLD-BACK=%g, unless every PoP has the gate, "+
			"and a live window that is two segments longer.\n", latency, latency.Seconds())
	} else if latency > 0 {
		fmt.Fprintf(output, "It asks players of a live stream for a latency of %v.\n", latency)
	}
	if kbps := stream.ComputeReloadKbps(publisher.Steering); publisher.Steering.HasUngatedPathway {
		fmt.Fprintf(output, "A player reloads its manifests at %d kbit/s. On PoPs without the gate, ", kbps)
		if declaredKbps := publisher.Channel.Encoding.ReloadKbps; declaredKbps > 0 {
			fmt.Fprintf(output, "encoding.reload_kbps pays for %d.\n", declaredKbps)
		} else {
			fmt.Fprintln(output, "only the meters show that, until you set encoding.reload_kbps.")
		}
	}
	switch hasParameterSets, err := stream.CheckSegments(); {
	case err != nil:
		fmt.Fprintf(output, "--substitute is not possible: %v.\n", err)
	case hasParameterSets:
		fmt.Fprintln(output, "The segments are self-contained, as --substitute requires.")
	default:
		fmt.Fprintln(output, "The segments are self-contained for browsers. For ffmpeg, also repeat the parameter sets at every key frame.")
	}
}
