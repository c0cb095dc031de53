// Package nginx holds the example nginx configurations. The demo and the browser tests run these files, with only
// their addresses, paths and TLS settings replaced.
package nginx

import _ "embed"

// PopConfiguration is a PoP with the gate.
//
//go:embed pop.conf
var PopConfiguration string

// BalancerConfiguration is the load balancer in front of a region's edges.
//
//go:embed edge-balancer.conf
var BalancerConfiguration string
