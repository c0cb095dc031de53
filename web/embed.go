// Package web holds the browser module that an edge serves, the demo page and the dashboard.
package web

import "embed"

// PlayerModule is the ES module that connects hls.js, dash.js and Shaka Player to an edge.
//
//go:embed player.js
var PlayerModule []byte

// Demo is the demo page, the settings of players without the module, and the npm manifests that pin the players that it loads.
//
//go:embed demo failover.js package.json package-lock.json
var Demo embed.FS

// Dashboard is the operator's page, which a ledger serves.
//
//go:embed dashboard/*.html dashboard/*.js dashboard/*.css
var Dashboard embed.FS
