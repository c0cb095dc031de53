package main

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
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

func TestManifestNeedsARegionIfPricesDiffer(t *testing.T) {
	for price, isValid := range map[float64]bool{0.002: true, 0.008: false} {
		deployment := roletest.NewDeployment()
		deployment.Regions = append(deployment.Regions, config.Region{Name: "south", ShardCount: 1})
		deployment.Pops = append(deployment.Pops, config.Pop{Name: "alpha-2", Provider: "alpha", Region: "south", PricePerGB: price})
		for index := range deployment.Pops {
			deployment.Pops[index].BaseURL = "https://pop.example/"
		}
		if _, err := (&manifestCommand{}).listPathways(topology.New(deployment)); (err == nil) != isValid {
			t.Errorf("a price of %v in the second region gives the error %v, expected valid = %t", price, err, isValid)
		}
	}
}
