package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"reflect"

	"kiwara.example/steer/internal/lab/demo"
)

func (c *upCommand) runDemo(ctx context.Context) error {
	if !reflect.DeepEqual(*c, upCommand{Demo: true, SharedPlaylists: c.SharedPlaylists, outputFlags: outputFlags{Out: c.Out}}) {
		return errors.New("--demo plays no scenario, and takes no flag but --out and --shared-playlists")
	}
	binary, err := os.Executable()
	err = errors.Join(err, c.createDirectory())
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	return demo.Run(ctx, demo.Options{Binary: binary, Directory: c.Out, HasSharedPlaylists: c.SharedPlaylists, Logger: logger}, os.Stdout)
}
