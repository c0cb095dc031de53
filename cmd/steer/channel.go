package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"go.yaml.in/yaml/v4"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/gate/manifest"
)

type channelCommand struct {
	Name  string `arg:"" help:"The channel's name in the session API."`
	Input string `arg:"" help:"The packager's multivariant playlist or MPD, relative to the media root."`
	Root  string `default:"." type:"existingdir" help:"The media root."`
}

func (c *channelCommand) Run() error {
	stream, err := manifest.Read(os.DirFS(c.Root), filepath.ToSlash(filepath.Clean(c.Input)))
	if err != nil {
		return err
	}
	printProblems(stream)
	entry, err := yaml.Dump([]config.Channel{stream.DescribeChannel(c.Name)}, yaml.WithLineWidth(-1))
	for line := range strings.Lines(string(entry)) {
		fmt.Print("  ", line)
	}
	return err
}
