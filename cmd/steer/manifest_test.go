package main

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/manifest"
	"kiwara.example/steer/internal/lab/require"
)

func TestManifestCommandWritesBothFiles(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(root, "in.mpd"), []byte(`<MPD type="dynamic"><Period><AdaptationSet contentType="video">
		<SegmentTemplate media="$Number$.m4s" duration="2"/><Representation bandwidth="300000"/></AdaptationSet></Period></MPD>`), 0o644))
	command := manifestCommand{
		Input: "in.mpd", Output: "out.mpd", Deployment: "../../deploy/example.yaml", Root: root, Region: "east",
		SteeringURL: &url.URL{Scheme: "https", Host: "steer.example"}, StreamMap: filepath.Join(root, "streams.json"),
	}
	require.NoError(t, command.Run(t.Context()))
	for name, expected := range map[string]string{"out.mpd": "https://east.alpha.example/s/@TOKEN@/out.mpd", "streams.json": `"/*.m4s"`} {
		if content, _ := os.ReadFile(filepath.Join(root, name)); !strings.Contains(string(content), expected) {
			t.Errorf("%s lacks %q:\n%s", name, expected, content)
		}
	}
	command.Output = "./in.mpd"
	if err := command.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "overwrite") {
		t.Errorf("the error for an output that equals the input is %v", err)
	}
}

func TestManifestForAllRegionsOmitsAnUngatedPopThatOneDoesNotPayFor(t *testing.T) {
	deployment, err := config.Load("../../deploy/example.yaml")
	require.NoError(t, err)
	for _, gate := range []config.Gate{"", config.GateSelfRun} {
		topo := topology.New(deployment)
		topo.Pops[0].Gate = gate
		topo.Pops[0].Price *= 2
		topo.Regions[1].Pops = slices.DeleteFunc(topo.Regions[1].Pops, func(pop topology.PopID) bool { return pop == 0 })
		pathways, err := (&manifestCommand{}).listPathways(topo)
		require.NoError(t, err)
		isListed := slices.ContainsFunc(pathways, func(pathway manifest.Pathway) bool { return pathway.Name == topo.Pops[0].Name })
		if isListed != (gate != "") {
			t.Errorf("the pathways with the gate %q are %v", gate, pathways)
		}
	}
}

func TestManifestSummaryNamesTheReservedReloadRate(t *testing.T) {
	root := fstest.MapFS{"in.mpd": {Data: []byte(`<MPD type="dynamic"><Period><AdaptationSet contentType="video">
		<SegmentTemplate media="$Number$.m4s" duration="2"/><Representation bandwidth="300000"/></AdaptationSet></Period></MPD>`)}}
	stream, err := manifest.Read(root, "in.mpd")
	require.NoError(t, err)
	for reloadKbps, expected := range map[int]string{0: "only the meters show that", 50: "pays for 50"} {
		publisher := &manifest.Publisher{Channel: &topology.Channel{}, Steering: manifest.Steering{HasUngatedPathway: true}}
		publisher.Channel.Ladder, publisher.Channel.Encoding.ReloadKbps = []uint32{300}, reloadKbps
		var output strings.Builder
		printStream(&output, stream, gate.Stream{Ladders: [][]gate.Track{{{Kbps: 300}}}}, publisher)
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the summary for reload_kbps %d lacks %q:\n%s", reloadKbps, expected, &output)
		}
	}
}

// A deployment file of an earlier release has no encoding.reload_kbps.
func TestManifestIsPublishedAtAnyReloadRate(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(root, "in.mpd"), []byte(`<MPD type="dynamic"><Period><AdaptationSet contentType="video">
		<SegmentTemplate media="$Number$.m4s" timescale="1000"><SegmentTimeline>`+strings.Repeat(`<S d="2000"/><S d="1999"/>`, 900)+
		`</SegmentTimeline></SegmentTemplate><Representation bandwidth="300000"/></AdaptationSet></Period></MPD>`), 0o644))
	for _, c := range []struct {
		gate       config.Gate
		reloadKbps int
	}{{"", 0}, {"", 50}, {"", 150}, {config.GateSelfRun, 0}} {
		deployment, err := config.Load("../../deploy/example.yaml")
		require.NoError(t, err)
		deployment.Encoding.ReloadKbps = c.reloadKbps
		for index := range deployment.Providers {
			deployment.Providers[index].Gate = c.gate
		}
		data, err := deployment.Marshal()
		require.NoError(t, err)
		command := manifestCommand{
			Input: "in.mpd", Output: "out.mpd", Deployment: filepath.Join(root, "deployment.yaml"), Root: root, Region: "east",
			SteeringURL: &url.URL{Scheme: "https", Host: "steer.example"},
		}
		require.NoError(t, os.WriteFile(command.Deployment, data, 0o644))
		if err := command.Run(t.Context()); err != nil {
			t.Errorf("the error for %+v is %v", c, err)
		}
	}
}
