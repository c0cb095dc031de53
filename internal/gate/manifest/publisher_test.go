package manifest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func TestPlaylistListsItsPopsOnlyWithinTheQueryLimit(t *testing.T) {
	root := newRoot("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=300000\nlow.m3u8\n")
	for popCount, expectsList := range map[int]bool{140: true, 500: false} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, root))
		steering := Steering{Path: "ch1/steered", ServerURL: testSteering.ServerURL}
		for index := range popCount {
			name := fmt.Sprintf("alpha-ap-southeast-2-sydney%03d", index)
			steering.Pathways = append(steering.Pathways, Pathway{Name: name, BaseURL: "https://" + name + ".example/"})
		}
		publisher, err := NewPublisher(directory, "ch1/in", newChannel(0, 300), steering)
		require.NoError(t, err)
		_, _, err = publisher.PublishAll("")
		require.NoError(t, err)
		content, err := os.ReadFile(filepath.Join(directory, "ch1", "steered"))
		require.NoError(t, err)
		if hasList := strings.Contains(string(content), "&pops="); hasList != expectsList {
			t.Errorf("the playlist of %d PoPs has the parameter pops: %t, expected %t", popCount, hasList, expectsList)
		}
	}
}

func TestStreamMapIsRefusedIfItsPatternMatchesTheFilesOfAnotherPlaylist(t *testing.T) {
	for _, test := range []struct {
		name, otherName, separator string
		isRefused                  bool
	}{
		{"ch1", "ch10", "", true}, {"ch11", "ch1", "", true}, {"ch1", "ch10", "_", false}, {"ch1", "ch2", "", false},
	} {
		root := newRoot("#EXTM3U\n" + formatVariants("", test.name+".m3u8"))
		for _, name := range []string{test.name, test.otherName} {
			addPlaylist(root, name+".m3u8", name+test.separator+"7.ts", name+test.separator+"8.ts")
		}
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, root))
		publisher, err := NewPublisher(directory, "ch1/in", newChannel(0, 300), Steering{Path: "ch1/steered"})
		require.NoError(t, err)
		_, _, err = publisher.PublishAll(filepath.Join(directory, "streams.json"))
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "cannot tell") {
			t.Errorf("%+v gives the error %v", test, err)
		}
	}
}
