package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/playlists"
	"kiwara.example/steer/internal/runtime/pki"
)

type playlistStandbyCommand struct {
	deploymentFlags
	Edges  []string `required:"" placeholder:"HOST:PORT" help:"The public addresses of the edges, at least one for each region." env:"STEER_EDGES"`
	State  string   `default:"group-decisions" type:"path" help:"The file that keeps the decisions across a restart." env:"STEER_STATE"`
	Listen string   `default:"127.0.0.1:7361" help:"The address at which the origin's web server reaches the standby." env:"STEER_LISTEN"`
}

func (c *playlistStandbyCommand) Run(ctx context.Context) error {
	deployment, err := config.Load(c.Deployment)
	if err != nil {
		return err
	}
	client, err := pki.NewPublicHTTPClient(c.Secrets, pki.ReadOnly)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	standby := playlists.NewStandby(topology.New(deployment), c.State, slog.New(slog.NewTextHandler(os.Stderr, nil)))
	server := &http.Server{Handler: standby.BuildHandler(), ReadHeaderTimeout: 10 * time.Second}
	ctx, cancel := context.WithCancel(ctx)
	served := make(chan error, 1)
	go func() {
		served <- server.Serve(listener)
		cancel()
	}()
	standby.Run(ctx, client, buildNodeURLs(c.Edges))
	_ = server.Close()
	if err := <-served; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
