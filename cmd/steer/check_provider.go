package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/admin/providercheck"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/runtime/pki"
)

// downloadTimeout limits each request of a check.
const downloadTimeout = 20 * time.Second

type checkProviderCommand struct {
	clientFlags
	Provider string         `arg:"" help:"The provider's name."`
	Manifest string         `arg:"" help:"The path of a steered manifest below the media root, such as sport/stream-@KBPS@.m3u8."`
	Edge     string         `required:"" placeholder:"HOST:PORT" help:"The public address or URL of an edge of the PoPs' region."`
	Pop      string         `placeholder:"NAME" help:"Check only this PoP."`
	Channel  string         `help:"The manifest's channel. Default: the first."`
	Timeout  *time.Duration `help:"How long to wait for the log and the meter. Default: 2m more than the provider's log_delay."`
}

func (c *checkProviderCommand) Run(ctx context.Context) error {
	deployment, err := c.loadDeployment()
	if err != nil {
		return err
	}
	client, err := admin.NewClient(deployment, c.Secrets, pki.ReadOnly)
	if err != nil {
		return err
	}
	backend, err := pki.NewPublicHTTPClient(c.Secrets, pki.Backend)
	if err != nil {
		return err
	}
	backend.Timeout = downloadTimeout
	usageTimeout := 2 * time.Minute
	if c.Timeout != nil {
		usageTimeout = *c.Timeout
	} else if index := slices.IndexFunc(deployment.Providers, func(p config.Provider) bool { return p.Name == c.Provider }); index >= 0 {
		usageTimeout += deployment.Providers[index].LogDelay
	}
	results, err := providercheck.Run(ctx, providercheck.Options{
		Deployment: deployment, Provider: c.Provider, Pop: c.Pop, Channel: c.Channel, ManifestPath: c.Manifest, EdgeURL: buildNodeURLs([]string{c.Edge})[0],
		UsageTimeout: usageTimeout, BackendClient: backend, ViewerClient: &http.Client{Timeout: downloadTimeout}, GetStatus: client.GetStatus,
	})
	if err != nil {
		return err
	}
	if err := printResult(&c.clientFlags, results, providercheck.PrintResults); err != nil {
		return err
	}
	if slices.ContainsFunc(results, func(r providercheck.Result) bool { return r.Verdict == providercheck.Failed }) {
		return fmt.Errorf("the set-up of provider %s is wrong", c.Provider)
	}
	return nil
}
