package main

import (
	"net/url"
	"os"

	"kiwara.example/steer/internal/cdnconfig"
	"kiwara.example/steer/internal/config"
)

type cdnConfigCommand struct {
	deploymentFlags
	Provider string           `arg:"" help:"A provider without a gate."`
	Target   cdnconfig.Target `arg:"" enum:"nginx,nginx-script,varnish,cloudfront,fastly" help:"nginx, nginx-script, varnish, cloudfront or fastly. The last two have never run there."`
	Origin   *url.URL         `placeholder:"URL" help:"The URL of the media root, from which nginx and Varnish pull."`
	Pop      string           `placeholder:"NAME" help:"Configure only this PoP."`
	Edges    []string         `placeholder:"[REGION=]URL" help:"The edges, from which a provider with shared_playlists gets those."`
	Standby  *url.URL         `placeholder:"URL" help:"The URL of steer playlist-standby."`
}

func (c *cdnConfigCommand) Run() error {
	deployment, err := config.Load(c.Deployment)
	if err != nil {
		return err
	}
	return cdnconfig.Write(os.Stdout, deployment, c.Secrets, cdnconfig.Options{
		Provider: c.Provider, Target: c.Target, Pop: c.Pop, Origin: c.Origin, Edges: c.Edges, Standby: c.Standby,
	})
}
