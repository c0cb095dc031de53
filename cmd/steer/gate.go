package main

import (
	"context"
	"log/slog"
	"net"
	"os"

	"kiwara.example/steer/internal/gate/sidecar"
)

type gateCommand struct {
	popFlags
	StreamMap []string `required:"" placeholder:"FILE" help:"The stream maps that \"steer manifest\" wrote. They are read again when they change." env:"STEER_STREAM_MAP"`
	State     string   `default:"gate-sessions.jsonl" type:"path" help:"The file that keeps the sessions across a restart." env:"STEER_STATE"`
	Listen    string   `default:"127.0.0.1:7351" help:"The address at which nginx reaches the gate." env:"STEER_LISTEN"`
	MediaURL  string   `default:"http://127.0.0.1:7352" help:"The URL at which the gate reaches nginx's media root." env:"STEER_MEDIA_URL"`
}

func (c *gateCommand) Run(ctx context.Context) error {
	pools, err := c.buildPools()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	return sidecar.Run(ctx, listener, sidecar.Options{
		Pop: c.Pop, Provider: c.Provider, SecretsDirectory: c.Secrets, EdgeURLs: buildNodeURLs(c.Edges), AgentURLs: buildNodeURLs(c.Agents),
		Pools: pools, MediaURL: c.MediaURL, StreamMapPaths: c.StreamMap, StatePath: c.State, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	})
}
