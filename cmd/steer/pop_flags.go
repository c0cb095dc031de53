package main

import (
	"errors"
	"fmt"
	"net"
	"strings"

	"kiwara.example/steer/internal/runtime/discovery"
	"kiwara.example/steer/internal/runtime/pki"
)

// popFlags are common to the commands that run at a PoP.
type popFlags struct {
	Pop                 string   `required:"" help:"The name of this PoP." env:"STEER_POP"`
	Provider            string   `required:"" help:"The name of this PoP's provider." env:"STEER_PROVIDER"`
	Secrets             string   `default:"secrets" type:"path" help:"A directory with trusted.pem and tokens/provider-NAME." env:"STEER_SECRETS"`
	Edges               []string `placeholder:"HOST:PORT" help:"The public address of every named edge that sends viewers to this PoP." env:"STEER_EDGES"`
	Pools               []string `placeholder:"HOST:PORT" help:"For each pool that sends viewers to this PoP, a DNS name with the IP addresses of its edges." env:"STEER_POOLS"`
	PoolCertificateName string   `default:"edge.steer.internal" help:"A name that the public certificates of those edges have." env:"STEER_POOL_CERTIFICATE_NAME"`
	Agents              []string `required:"" placeholder:"HOST:PORT" help:"The public addresses of the PoP's pop-agent and then its standby." env:"STEER_AGENTS"`
}

// buildPools fails unless the flags name some edges.
func (f *popFlags) buildPools() (pools discovery.Pools, err error) {
	if len(f.Edges)+len(f.Pools) == 0 {
		return pools, errors.New("missing flags: --edges or --pools")
	}
	for _, address := range f.Pools {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return pools, fmt.Errorf("--pools: %w", err)
		}
	}
	client, err := pki.NewNamedHTTPClient(f.Secrets, pki.NewProviderCredential(f.Provider), f.PoolCertificateName)
	return discovery.Pools{Addresses: f.Pools, Client: client, LookUpHost: net.DefaultResolver.LookupHost}, err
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
