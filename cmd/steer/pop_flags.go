package main

import (
	"strings"

	"kiwara.example/steer/internal/runtime/pki"
)

// popFlags are common to the commands that run at a PoP.
type popFlags struct {
	Pop      string   `required:"" help:"The name of this PoP." env:"STEER_POP"`
	Provider string   `required:"" help:"The name of this PoP's provider." env:"STEER_PROVIDER"`
	Secrets  string   `default:"secrets" type:"path" help:"A directory with trusted.pem and tokens/provider-NAME." env:"STEER_SECRETS"`
	Edges    []string `required:"" placeholder:"HOST:PORT" help:"The public address of every edge that sends viewers to this PoP." env:"STEER_EDGES"`
	Agents   []string `required:"" placeholder:"HOST:PORT" help:"The public addresses of the PoP's pop-agent and then its standby." env:"STEER_AGENTS"`
}

// buildNodeURLs returns the base URL of each of addresses, which may already be one.
func buildNodeURLs(addresses []string) (urls []string) {
	for _, address := range addresses {
		if !strings.Contains(address, "://") {
			address = pki.BuildBaseURL(address)
		}
		urls = append(urls, address)
	}
	return urls
}
